# A stale script that has an empty file moved into place, and appends, leaves no copy
Status: fixed

**How it showed.** Found by a tester of the fixes. Another site's version was only in the history.
**Cause.** The processes that replace the file have read nothing, and the one that has read it writes only afterwards.
**Fix.** Moving an empty file over another counts as emptying it, as `truncate` does.
**Test.** `tests/defects/saves/emptied-by-rename-leaves-no-copy.sh`.
**Cost.** None.
