# On a full disk, rotating an open log failed
Status: tried and failed

**Found by** an independent test of the fixes.
**How it showed.** `mv log log.1` gave `ENOSPC`. It is a regression, from 767a67ac.
**Cause.** A name that had just been vacated counted as replaced, so the staged lines had to be saved first.
**Tried.** Excepting a file that has a whole version. That [let half a file take a name](refused-temporary-takes-vacated-name.md), and was undone.
**Test.** `tests/defects/clients/full-disk-refuses-a-logs-rotation.sh`, which is expected to fail.
**Cost.** None known.
