# On a full disk, rotating an open log failed
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** `mv log log.1` gave `ENOSPC`. It was a regression, from 767a67ac, and was in no release.
**Cause.** A name that had just been vacated counted as replaced, so the staged lines had to be saved first.
**Fix.** That holds only for a file that has no whole version.
**Test.** `tests/defects/clients/full-disk-refuses-a-logs-rotation.sh`, which failed without the fix.
**Cost.** None known.
