# A restore leaves out a log that was copied in some time before its database
Status: tried and failed

**How it showed.** Found by a tester of the fixes. It is [restore-leaves-out-log-that-was-copied-first](restore-leaves-out-log-that-was-copied-first.md) with a pause, and shows every time.
**Cause.** Hawser cannot tell whether a database that was saved after its log has taken that in. The fix of [restore-brings-back-stale-database-log](restore-brings-back-stale-database-log.md) assumes so, and is kept because its bug destroyed commits in silence.
**Fix.** Going by modification times [damaged databases](restore-puts-old-log-beside-replaced-database.md). Going by the log's order helps only if the two saves are sealed together. The restore fails, names the log, and says how to get it.
**Test.** `tests/defects/history/restore-leaves-out-log-copied-a-second-earlier.sh`, which is expected to fail.
**Cost.** None.
