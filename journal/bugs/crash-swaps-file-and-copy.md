# After a crash in a stale editor's save, a file and its copy change places
Status: fixed

**How it showed.** In a kept history of the simulator with a few steps changed at random, and in no new seed. `Posix` is broken.
**Cause.** The unfinished save had brought the editor's own copy to the real name. The crash put the copy's old version back with the claim that it had made to its former name, and so it held the real one until sealing dropped that claim.
**Fix.** The old claim comes back only at the place that it was made for (`set_aside_rewrite`, `tree/src/local/hold.rs`). The version that the save had displaced then has its name back at once.
**Test.** `tests/defects/simulated/crash-swaps-file-and-copy.sh` failed before, and passes.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Read, and killed a node in nine kinds of stale save beside conflict copies. The whole version got the name and nothing was lost; the older build gave the same results, so this shows only that nothing regressed there.
