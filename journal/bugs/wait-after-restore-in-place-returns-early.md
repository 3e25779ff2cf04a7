# After a restore in place, `hawser wait` returns while a committed file has no bytes
Status: fixed

**How it showed.** Found by the tester of [missing versions](../missing-versions.md).
**Cause.** Only the search in the background found the loss. A wait cannot wait for that after every start, since it reads through the whole tree.
**Fix.** `cp -a`, `rsync -a` and `tar` keep a file's time of change, so a file that they put back is born after it was written. A node that finds a new such file under `content` has the site check itself as for any copy, and waits wait for that.
**Test.** `tests/defects/recovery/wait-after-restore-in-place-returns-early.sh`.
**Cost.** One `stat` for each pack at a start. A restore that writes into the old files or keeps no times, or a file system without times of birth, is still left to the search in the background.
