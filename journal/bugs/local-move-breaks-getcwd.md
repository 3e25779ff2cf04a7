# `getcwd` can fail after a move on the program's own node
Status: open

**How it showed.** The tester of [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md) moved a working directory while another program kept asking for its old path. After 1 to 7 moves in 40, `getcwd` failed until the new path was looked up.
**Cause.** Not traced. Probably a lookup of the old name is answered `ENOENT` as the rename ends, and the kernel drops the entry that it has just moved.
**Fix.** None has been tried.
**Test.** `tests/defects/nodes/local-move-breaks-getcwd.sh`, which is expected to fail.
**Cost.** None.
