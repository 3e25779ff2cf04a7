# A vessel that has sailed hides an office's drawing
Status: fixed

**Found by** a tester.
**How it showed.** A vessel and an office saved a drawing in turns, with a backup. The vessel sailed with its last bytes, and a third site showed neither committed save.
**Cause.** The office's entry needed a backup that the vessel's held entry deletes. That was pinned only if the late bytes were another site's than the oldest held entry's.
**Fix.** Whatever a stuck entry replaces or removes is fetched, whoever made it. See [the decision](../versions-stay-alive.md).
**Test.** `tests/defects/between-sites/sailed-vessel-hides-offices-drawing.sh`, and the simulator's `absence` tests.
**Cost.** Some old versions cross.
