# Closing a conflict record gave the file's name to a locked copy
Status: fixed

**How it showed.** In kept histories of the simulator with a few steps changed at random, and in no new seed. `Posix` is broken.
**Cause.** The lock was on a pinned copy, which froze the file with all its forks. A draft kept a frozen rank only where the locked name itself was contested. So the dismissal's draft gave another fork the rank that the log had, and a rival took its name.
**Fix.** A file that is under a lock keeps its ranks if any of its forks has a rival (`must_keep_rank`, `tree/src/frozen.rs`).
**Test.** `tests/defects/simulated/dismissing-renames-locked-copy.sh` failed before, and passes.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Read, and ran resolve, chmod, append and delete with the copy or the original locked while a third fork arrived. No names were swapped; the older build gave the same results, so this shows only that nothing regressed there.
