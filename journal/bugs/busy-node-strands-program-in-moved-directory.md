# A program got `ESTALE` for good if its directory was moved out of a busy parent
Status: fixed

**How it showed.** The tester of [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md) had three programs make files in the old parent for twelve seconds.
**Cause.** The kernel moves a directory only while no call has the old parent locked, and the node gave up after five seconds (`fs/src/fuse/moves.rs`).
**Fix.** It goes on trying, four times a second, for some hours.
**Test.** `tests/defects/nodes/busy-node-strands-program-in-moved-directory.sh` failed before, and passes now.
**Cost.** Until a try succeeds, `..` leads to the old parent for the first five seconds, and after that the program gets `ESTALE`.
