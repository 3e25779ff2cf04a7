# Making an empty file in place of a conflict's original deletes the copy that the program had previewed
Status: fixed

**How it showed.** Found by a tester of the fixes. The copy was only in the history.
**Cause.** Those are the calls of a stale editor's save, whose new file takes the place of the copy that it has read.
**Fix.** A copy that gives way to an empty file is held, and comes back unless that file gets bytes (`Stray::Emptied`). `emptying-deletes-previewed-copy.sh` has three other ways.
**Test.** `tests/defects/saves/empty-file-deletes-previewed-copy.sh`.
**Cost.** None.
