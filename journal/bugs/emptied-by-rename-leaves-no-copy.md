# A stale script that has an empty file moved into place, and appends, leaves no copy
Status: open

**How it showed.** Found by a tester of the fixes. Another site's version was only in the history.
**Cause.** The processes that replace the file have read nothing, and the one that has read it writes only afterwards.
**Fix.** None was tried. The rename could count as an emptying, as `truncate` does.
**Test.** `tests/defects/saves/emptied-by-rename-leaves-no-copy.sh`, which is expected to fail.
**Cost.** None.
