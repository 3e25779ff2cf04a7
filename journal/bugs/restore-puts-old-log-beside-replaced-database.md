# A restore put an old log beside a database that had been copied over with its date
Status: fixed

**How it showed.** Found by a tester of the fixes. One of 21 rows was left.
**Cause.** The fix of [restored-folder-brings-back-stale-log](restored-folder-brings-back-stale-log.md) compared modification times, which programs set.
**Fix.** It goes by the order of the two saves in the log (`contents` in `node/src/restore/choice.rs`).
**Test.** `tests/defects/history/restore-puts-old-log-beside-replaced-database.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Held after chmod, touch, an attribute, a rename, a partial checkpoint and with a hot journal. With 1.2 s between the two copies the live log is still left out, which start restored (restore-leaves-out-log-copied-a-second-earlier).
