# `restore --since` brought an old log back beside a live database
Status: fixed

**How it showed.** Found by a tester of the clients and one of the operator's tools, each alone. A database had been copied in with its `-wal` file, which SQLite later removed. A restore of the directory brought that back, and the next reader wrote it over later commits.
**Cause.** The restore took a log or journal for a file like any other.
**Fix.** It leaves out, and names, a file that is called like a database's companion if that database has gone on without it. The first test for that was [too narrow](restored-folder-brings-back-stale-log.md) and [too wide](restore-leaves-out-live-database-log.md). Nor is one made beside a locked database.
**Test.** `tests/defects/history/restore-brings-back-stale-database-log.sh` showed it before, and holds now. `restore-since-undoes-database-commits.sh`, beside it, is the other tester's. It no longer requires the restore to exit with 0.
**Cost.** A file that only happens to have such a name must be restored by name. Doing that to a real, old log still harms its database, whose earlier versions stay in the history.
**Review.** By a tester, of the fix as it then was: The fix is incomplete: restoring a deleted folder still brings the old log back (restored-folder-brings-back-stale-log). It also has a regression, leaving out a log that the database needs (restore-leaves-out-live-database-log).
