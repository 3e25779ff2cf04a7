# `restore --version` overwrites a program that is running
Status: fixed

**How it showed.** Found by a tester of the fixes. The program crashed.
**Cause.** `replace` in `node/src/restore/mod.rs` saves into the same inode, and asks only about writers and locks.
**Fix.** It [claims the file for writing](../excluding-nodes.md), and makes a new file if that is refused.
**Test.** `tests/defects/history/restore-overwrites-running-program.sh` failed before, and passes.
**Cost.** Such a restore takes a second longer, and needs the right to replace the file.
