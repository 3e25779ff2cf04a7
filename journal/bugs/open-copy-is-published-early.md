# What a program has written to a conflict copy can reach other sites while it is still open
Status: fixed

**How it showed.** Seed 3300004148 of the simulator (`NoHalfWritten`), one of 6,000 new ones. It fails at db4aeda too.
**Cause.** The copy was two equal files that showed as one, and two programs on one node had it open under different numbers. A release under either ended all of that node's holds on it, also the other program's.
**Fix.** A release leaves a hold that is under another of the file's numbers (`release`, `tree/src/local/hold.rs`). The sweep for stray holds names each number.
**Test.** `tests/defects/simulated/open-copy-is-published-early.sh` failed before, and passes.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: On real fleets with two handles under two numbers, it holds only if the one that closes first did not save last (merged-file-is-published-by-second-writer), and it now keeps an fsync at home (merged-files-fsync-stays-at-home, a regression). Locks under the two numbers do not exclude each other, as before (merged-file-is-locked-twice).
