# A vessel's next save hides an office's work in a unit
Status: fixed

**Found by** a tester.
**How it showed.** A primary that had been away did not show Oslo's committed assembly while Skarv was at sea.
**Cause.** The assembly followed Skarv's first save, which only Oslo had. The search for stranded versions skipped those by the newest one's author, and by absent sites.
**Fix.** The search asks the sites within reach what they have, whoever saved it. See [the decision](../versions-stay-alive.md).
**Test.** `tests/defects/between-sites/vessels-next-save-hides-offices-unit.sh`, and the simulator's `absence` tests.
**Cost.** A question to each linked site, ever more rarely.
