# On a full disk, rotating an open log to a free name failed
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** After `mv log.1 log.2`, `mv log log.1` gave `ENOSPC`. It was a regression, from 767a67ac.
**Cause.** A name that has just been vacated counts as replaced, so the staged lines had to be saved first.
**Tried.** Excepting a file that has a whole version [let half a file take a name](refused-temporary-takes-vacated-name.md). Excepting a name that only gains a number or a date [let an empty file replace a report](dated-name-is-replaced-by-unsaved-file.md). Both were undone.
**Fix.** A file may move without its staged writes if it has saved bytes, those writes only append, the caller did not make it, and the name is free. So the rename destroys nothing.
[Other rotations](full-lone-node-refuses-a-logs-rotation.md) are still refused.
**Test.** `tests/defects/clients/full-disk-refuses-a-logs-rotation.sh`.
**Cost.** None.
