# `..` led to the old parent of a directory that had merged with another and then moved
Status: fixed

**How it showed.** The tester of [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md) had a shell read and overwrite another project's drawing.
**Cause.** Merged directories go by one number, and the node had the kernel move only the ids with that number (`fs/src/fuse/moves.rs`).
**Fix.** It moves the others too: its own lookup of the merged directory is answered with the id in question.
**Test.** `tests/defects/nodes/dot-dot-stays-behind-in-merged-directory.sh` failed before, and passes now.
**Cost.** None known.
**Review.** By a tester, of the fix as it then was: Programs that had entered before and after the merge both followed two moves by another node. getcwd failed for one of them each time, as is documented.
