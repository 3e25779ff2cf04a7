# Making an empty file in place of a conflict's original deletes the copy that the program had previewed
Status: open

**How it showed.** Found by a tester of the fixes. The copy was only in the history.
**Cause.** Those are the calls of a stale editor's save, whose new file takes the place of the copy that it has read.
**Fix.** None was tried. The copy could stay until the new file has bytes.
**Test.** `tests/defects/saves/empty-file-deletes-previewed-copy.sh`, which is expected to fail.
**Cost.** None.
