# On a full disk, rotating an open log fails
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** `mv log log.1` gives `ENOSPC`. On another node than the writer's it waits 40 s, and gives `EBUSY`. It is a regression, from 767a67ac.
**Cause.** A name that is taken, or has just been vacated, counts as replaced, so the staged lines have to be saved first.
**Tried.** Excepting a file that has a whole version [let half a file take a name](refused-temporary-takes-vacated-name.md). Excepting a name that only gains a number or a date [let an empty file replace a report](dated-name-is-replaced-by-unsaved-file.md). Both were undone.
A third attempt excepted appends that move to a free name, unless their maker moves them. That [let `mv --backup` publish half a file](full-disk-lets-half-a-temporary-take-vacated-name.md).
**Fix.** The exception is now only for a name that is free, and is the file's own with the next number: `log` to `log.1`, or that to `log.2` (`needs_all_bytes` in `crates/fs/src/names/staged.rs`).
Such a rename replaces nothing, and does what it would have done 2 s later.
**Cost.** None known. [A rotation onto a name that is taken](full-lone-node-refuses-a-logs-rotation.md) is still refused.
**Test.** `tests/defects/clients/full-disk-refuses-a-logs-rotation.sh`.
