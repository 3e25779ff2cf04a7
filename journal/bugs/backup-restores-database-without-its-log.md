# A database that was restored by its path lacked its commits
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** One in WAL mode had none of 20 commits, and another had half a transaction.

**Cause.** `extract` took the one name.

**Fix.** It takes `whole_database`, as `site rescue` does.

**Test.** `tests/defects/commands/backup-restores-database-without-its-log.sh`.

**Cost.** None.
