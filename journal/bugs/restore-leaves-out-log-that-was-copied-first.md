# A restore leaves out a log that was copied in just before its database
Status: tried and failed

**How it showed.** Found by a tester of the fixes. The commits in it were missing until it was restored by name.
**Cause.** Hawser cannot tell whether a database that was saved after its log has taken that in. The fix of [restore-brings-back-stale-database-log](restore-brings-back-stale-database-log.md) assumes so, and is kept because its bug destroyed commits in silence.
**Fix.** Going by modification times [damaged databases](restore-puts-old-log-beside-replaced-database.md). Going by the log's order helps only if the two saves are sealed together. The restore fails, names the log, and says how to get it.
**Test.** `tests/defects/history/restore-leaves-out-log-that-was-copied-first.sh`, which is expected to fail. It mostly holds now, by the timing of its two copies.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Held after chmod, touch, an attribute, a rename, a partial checkpoint and with a hot journal. With 1.2 s between the two copies the live log is still left out, which start restored (restore-leaves-out-log-copied-a-second-earlier).
