# A restore leaves out a log that was copied in some time before its database
Status: fixed

**How it showed.** Found by a tester of the fixes. It is [restore-leaves-out-log-that-was-copied-first](restore-leaves-out-log-that-was-copied-first.md) with a pause, and shows every time.
**Cause.** Hawser could not tell whether a database that was saved after its log has taken that in. The fix of [restore-brings-back-stale-database-log](restore-brings-back-stale-database-log.md) assumed so, because its bug destroyed commits in silence.
**Fix.** Going by modification times [damaged databases](restore-puts-old-log-beside-replaced-database.md), and going by the log's order helped only if the two saves were sealed together. Now a later save parts a database from its log only if it claimed the name, as SQLite's do, or if the two were not deleted together (`is_log_of` in `node/src/restore/choice.rs`). See [import-and-restore](../import-and-restore.md).
**Test.** `tests/defects/history/restore-leaves-out-log-copied-a-second-earlier.sh` showed it before, and holds now.
**Cost.** None.
