# `import` left out files whose header had a blank owner or time
Status: fixed

**Found by** an independent test against other programs' archives and reports.
**How it showed.** A file that tar unpacks could not be imported.
**Cause.** The tar library refuses a blank number.
**Fix.** It is read as 0, as GNU tar does.
**Test.** `tests/defects/public/import-leaves-out-files-with-blank-owner.sh`, which failed without the fix.
**Cost.** None known.
