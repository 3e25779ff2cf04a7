# Restoring a database that was deleted while open leaves out the last commits in its log, and succeeds
Status: open

**Found by** an independent test of the history.
**How it showed.** A program has a database open, and commits a row. Just afterwards its folder is deleted by mistake. The restored database lacks the row, which is nowhere in the history. In the control the program has closed the database before the delete.
**Cause.** crates/tree/src/local/last_save.rs, `unlogged_save`, keeps no last save of a `-wal` file, which is where the commits are. They are copied into a version only every few seconds.
**Fix.** None has been tried.
**Test.** `tests/defects/commands/restore-drops-open-databases-transactions.sh`, which is expected to fail.
