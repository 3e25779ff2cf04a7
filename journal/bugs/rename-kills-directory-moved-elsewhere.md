# A directory that another node has moved into another parent can be listed as empty
Status: open

**How it showed.** In the review of [rename-kills-directory-that-has-moved](rename-kills-directory-that-has-moved.md), of which it is the rest. With a program standing in the directory, its new path listed nothing in 3 of 56 tries,
that program's `.` in 40, and its `..` was wrong in 44. No older build was compared, so the last two may in part be that fix's cost.
**Cause.** By reading: `try_to_move` in `fs/src/fuse/cache.rs` records the new place of an id that the kernel has meanwhile taken for removed. It may be one cause of [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md).
**Fix.** None has been tried against this script. Commit 98c6da9, which was undone before the script existed, is near it.
**Test.** `tests/defects/nodes/rename-kills-directory-moved-elsewhere.sh`, which is expected to fail.
**Cost.** None.
