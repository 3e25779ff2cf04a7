# `import` put a live database beside a later log
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** SQLite found the imported database corrupt, after exit 0.
**Cause.** Each file was checked by itself, from when the walk reached it.
**Fix.** A database and its logs are looked at together, and read in a row. One is left out if any of them has changed by its end.
**Test.** `tests/defects/operator/import-pairs-live-database-with-later-log.sh`, which failed without the fix.
**Cost.** A database that is busy all the time is never imported. If only its log is left out, the tree has it without the last commits, and the import exits 1.
