# An interrupted truncation cuts lines that were written after it
Status: fixed

**Found by** a tester.
**How it showed.** On a node that was cut off, a signal ended a program's `ftruncate`. A logger then wrote a line, and synced it after the cut. The line was in no file.
**Cause.** The kernel keeps a file's writes behind its truncation only until that returns. An interrupted one goes on, and waits for the site before it takes the file's turn, so the write passed it. `fallocate` did the same.
**Fix.** Both hold the file's `resizing` lock until they are staged, and a program's write waits for that.
To have writes wait for every interrupted change of their file could hang: an interrupted `fsync` collects mapped pages, and a waiting write may hold one.
**Cost.** Such a write now waits until the site is back.
**Test.** The script of this name.
