# Restoring a deleted folder brought an old log back with its newer database
Status: fixed

**How it showed.** Found by a tester of the fixes. One of 21 rows was left.
**Cause.** The first fix of [restore-brings-back-stale-database-log](restore-brings-back-stale-database-log.md) asked whether the database was saved after the log went. SQLite writes the database first.
**Fix.** A log is left out if its database was changed in the tree after the log was last saved, is locked, or is another file than the one that the log was beside (`contents` in `node/src/restore/choice.rs`).
**Test.** `tests/defects/history/restored-folder-brings-back-stale-log.sh` showed it before, and holds now.
**Cost.** At first it went by modification times, which [was wrong](restore-puts-old-log-beside-replaced-database.md).
**Review.** By a tester, of the fix as it then was: Ran 12 stories. Going by mtime is a regression against e76647d for a database that was replaced with `cp -p`, and a log that is dated ahead still comes back (restore-puts-old-log-beside-replaced-database).
