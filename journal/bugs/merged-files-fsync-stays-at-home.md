# Two programs' holds on a merged file are taken for one
Status: fixed

**How it showed.** A tester of the fix of [open-copy-is-published-early](open-copy-is-published-early.md) had two programs on one node write a merged file under its two numbers. Since that fix, the `fsync` of the one that had saved first sent nothing. And as before it, the close of the other published the file while the first still had it open (`merged-file-is-published-by-second-writer`).
**Cause.** A save gave its own number to all of its node's holds on the file. Only the simulator's users needed that: a real handle keeps its number.
**Fix.** Each number keeps its own hold. An `fsync` ends the node's holds under all of them, as it ends those of all handles under one (`end_all_holds`, `fs/src/save.rs`). The simulator's users release the number that they give up.
**Test.** `tests/defects/saves/merged-files-fsync-stays-at-home.sh` and `tests/defects/saves/merged-file-is-published-by-second-writer.sh` failed before, and pass.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Only read; I saw nothing that loses data.
