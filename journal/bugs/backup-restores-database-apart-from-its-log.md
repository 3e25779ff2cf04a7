# A database restored by another spelling lacks its last commits
Status: fixed

Found by an independent test of the fixes to the commands. Where case is ignored, `parts.db` came out beside `Parts.db-wal`, so SQLite found no log.

Cause: the file was named as it was typed, and its log as in the tree.

Fix: every name on the way is spelt as in the tree. It costs nothing.

Test: `tests/defects/commands/backup-restores-database-apart-from-its-log.sh`.
