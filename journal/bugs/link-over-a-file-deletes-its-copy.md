# Putting a link in a file's place deleted a conflict copy of it
Status: fixed

**How it showed.** A tester of [the fix for moves](move-over-a-file-deletes-its-copy.md) had a program that had previewed the copy put a symbolic link under the real name, or move another's file there from a name that it had once used.
**Cause.** A link counted as made from what its program had read. And a name kept its maker when another file came to it.
**Fix.** Only a regular file counts, and its makers are looked up by its inode number first (`fs/src/names.rs`, `fs/src/deputies.rs`).
**Test.** `tests/defects/saves/link-over-a-file-deletes-its-copy.sh` failed before, and passes.
**Cost.** None.
