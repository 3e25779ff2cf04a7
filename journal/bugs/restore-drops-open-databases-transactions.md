# Restoring a database that was deleted while open leaves out the last commits in its log, and succeeds
Status: fixed

**Found by** an independent test of the history.
**How it showed.** A program has a database open, and commits a row. Just afterwards its folder is deleted by mistake. The restored database lacks the row, which is nowhere in the history. In the control the program has closed the database before the delete.
**Cause.** crates/tree/src/local/last_save.rs, `unlogged_save`, keeps no last save of a `-wal` file, which is where the commits are. They are copied into a version only every few seconds.
**Fix.** Before a database or its log is deleted or replaced, the node that uses it copies the log's commits into a version (`fs/src/sqlite/removal.rs`). Keeping the log itself in the history would not have served a restore of the database by name.
**Test.** `tests/defects/commands/restore-drops-open-databases-transactions.sh`, and `removed-database-lacks-last-commits.sh`.
**Cost.** Such a delete takes as long as reading the log. It goes ahead without those commits if the disk is full, or if the node that has the database open is silent.
