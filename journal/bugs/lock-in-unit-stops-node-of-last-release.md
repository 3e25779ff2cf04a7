# A lock in a unit crashes a node of the last release
Status: fixed

**Found by** a tester, on a fleet of 0.3.0 that was being upgraded.
**How it showed.** Another site changes a database in a marked folder while a program reads it here. A node of 0.3.0 at this site then panics at `hawser status`: "a row of Locked cannot be read". So does a lone node that is killed in that state and taken back. This is a regression.
**Cause.** `lock_in_way_of` in `tree/src/shown/held/locks.rs` makes an entry wait for the lock at any level. That stores `Blocker::Lock`, which 0.3.0 does not know.
**Fix.** No entry waits for a lock below level 6. Until then a unit can run ahead of a locked file, as in 0.3.0.
**Test.** `tests/defects/runbooks/lock-in-unit-stops-node-of-last-release.sh`.
