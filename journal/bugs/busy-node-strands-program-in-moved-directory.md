# A program got `ESTALE` for good if its directory was moved out of a busy parent
Status: fixed

**How it showed.** The tester of [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md) had three programs make files in the old parent for twelve seconds.
**Cause.** The kernel moves a directory only while no call has the old parent locked, and the node gave up after five seconds (`fs/src/fuse/moves.rs`).
**Fix.** It goes on trying, four times a second, for some hours.
**Test.** `tests/defects/nodes/busy-node-strands-program-in-moved-directory.sh` failed before, and passes now.
**Cost.** Until a try succeeds, `..` leads to the old parent for the first five seconds, and after that the program gets `ESTALE`.
**Review.** By a tester, of the fix as it then was: Read the fixes and ran their tests, which hold. No variants were run.
**Review.** By a tester, of the fix as it then was: As strict for the bug (ESTALE for good), but looser in time: the original wanted the right answer about 3 s after the busy programs end, and this one allows 30 s. Workload and final check are the same, and the polling does not look up the new name, so cannot cure it. Neither version looks during the busy time, when the ESTALE remains (docs/semantics.md has that, but it has no expected-to-fail test and is not in the known issues).
**Review.** By a tester, of the fix as it then was: The original, with its fixed 14 s wait, held on d534131 in one run.
