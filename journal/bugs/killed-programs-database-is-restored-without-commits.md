# A database in WAL mode that is deleted just as its program is killed can lack commits when it is restored
Status: fixed

**Found by** an independent test of fixes to the history.
**How it showed.** A service that commits all the time is killed, and its log and database are deleted at once. The folder is restored. In the control a second passes between the kill and the delete.
**Cause.** Not the race for the lock that was first suspected. The log was deleted while the dying program still had its lock, so its commits went only into what other sites see of a held file.
The release then found no log, and ended the hold. That made the bytes without the commits the last version. It shows every time if the log is deleted before the kill.
**Fix.** The node remembers what it made of the log. Before the hold ends, that becomes the database itself, if nobody has changed or locked it, and no log lies beside it (`keep_commits_of_removed_log` in `fs/src/sqlite/removal.rs`).
**Cost.** Deleting a live log and killing its program no longer discards the commits, as it would on a local disk. Other sites had them already.
The node remembers this only in memory.
**Test.** `tests/defects/history/killed-programs-database-is-restored-without-commits.sh`, and `database-loses-commits-with-its-log.sh`, which needs no race.
