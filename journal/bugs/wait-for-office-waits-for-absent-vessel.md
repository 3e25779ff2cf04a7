# A wait for an office waited for a vessel at sea
Status: fixed

**How it showed.** An office had a vessel's drawing, whose next version was still aboard. `hawser wait --site` for that office did not return. Found by a tester of the fixes.
**Cause.** Since [relayed files count](retiring-after-wait-loses-relayed-file.md), it waited for the primary to hold the first version. The primary asks only for the newest.
**Fix.** A wait at the primary fetches and lands such a version itself. A wait elsewhere does not wait for it.
**Test.** `tests/defects/fleet/wait-for-office-waits-for-absent-vessel.sh` failed before and passes now.
**Cost.** A wait at the primary may fetch a version that has been superseded.
