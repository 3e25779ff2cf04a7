# `restore --version` overwrites a program that is running
Status: open

**How it showed.** Found by a tester of the fixes. The program crashed.
**Cause.** `replace` in `node/src/restore/mod.rs` saves into the same inode, and asks only about writers and locks.
**Fix.** None was tried. It could make a new file, as it does for one with other rights.
**Test.** `tests/defects/history/restore-overwrites-running-program.sh`, which is expected to fail.
**Cost.** None.
