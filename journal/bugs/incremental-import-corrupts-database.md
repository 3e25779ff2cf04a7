# An incremental import put the old server's log beside a newer database
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** SQLite found the database corrupt, after exit 0. It was a regression, from the fix of `import-ignores-rename-in-incremental-archive`, and was in no release.
**Cause.** Whatever the tree had under an unchanged name was taken for the source's bytes.
**Fix.** Only the name is noted.
**Test.** `tests/defects/import/incremental-import-corrupts-database.sh`, which failed without the fix.
**Cost.** None known.
