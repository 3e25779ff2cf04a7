# `import` ignored the access lists that a Mac's tar writes
Status: fixed

**Found by** an independent test against other programs' archives and reports.
**How it showed.** A user whom the list denied read the file.
**Cause.** The list is in an entry `._NAME` before the file, which was taken for an ordinary file.
**Fix.** If that entry has a list, the next is closed to all but its owner, and listed (`archive/asides.rs`). No Mac was used.
**Test.** `tests/defects/public/import-ignores-access-list-from-macs-tar.sh`, which failed without the fix.
**Cost.** None known.
