# A refused rewrite mixed another node's save with the old version
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** The file was half old and half new. It was a regression, from 767a67ac, and was in no release.
**Cause.** The rewrite was set aside as if nobody had it open, so the old bytes kept the inode number.
**Fix.** If another node holds the file, the copy keeps the number, and that node can finish it.
**Test.** `tests/defects/clients/refused-rewrite-corrupts-another-nodes-save.sh`, which failed without the fix.
**Cost.** None known.
