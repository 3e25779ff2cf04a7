# On a full disk, rotating an open log failed
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** `mv log log.1` gave `ENOSPC`. It was a regression, from 767a67ac, and was in no release.
**Cause.** A name that had just been vacated counted as replaced, so the staged lines had to be saved first.
**Tried first.** Excepting a file that has a whole version. That [let half a file take a name](refused-temporary-takes-vacated-name.md).
**Fix.** The names decide (`fs/src/names/staged.rs`). A file whose name only gains a number or a date may leave its staged bytes behind, if that name is free or the file has only been appended to.
The same rule now holds when the writer is on another node, whose refusal used to be ignored unless the file was new.
**Test.** `tests/defects/clients/full-disk-refuses-a-logs-rotation.sh`, which failed without the fix.
**Cost.** Replacing a file by one that another running node cannot save waits 40 s, and gives `EBUSY`.
