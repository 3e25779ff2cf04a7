# A restore left out a log that had been copied in just before its database
Status: fixed

**How it showed.** Found by a tester of the fixes. The commits in it were missing.
**Cause.** The fix of [restored-folder-brings-back-stale-log](restored-folder-brings-back-stale-log.md) compared modification times, which programs set.
**Fix.** It goes by the order of the two saves in the log (`contents` in `node/src/restore/choice.rs`).
**Test.** `tests/defects/history/restore-leaves-out-log-that-was-copied-first.sh` showed it before, and holds now.
**Cost.** Hawser cannot know whether a database that was saved after its log has taken that in. So if the log was copied some seconds earlier, it is still left out, and the restore says so and how to get it.
