# A database in WAL mode that is deleted just as its program is killed can lack commits when it is restored
Status: open

**Found by** an independent test of fixes to the history.
**How it showed.** A service that commits all the time is killed, and its log and database are deleted at once. The folder is restored. In the control a second passes between the kill and the delete.
**Cause.** not traced. Probably crates/fs/src/sqlite/removal.rs, `keep_commits`, neither copies nor waits while the dead program's lock is being given up.
**Fix.** None has been tried.
**Test.** `tests/defects/history/killed-programs-database-is-restored-without-commits.sh`, which is expected to fail.
