# Another site's empty journal kept a database from being recovered
Status: fixed

**Found by** an independent test of the clients.
**How it showed.** Two sites wrote with `journal_mode=truncate`, and a node was restarted in a transaction. Its database became a malformed conflict copy.
**Cause.** When the lock ended, the other site's journal took the name until the end of that command. The tree looked only at the holder of the name, saw no left journal, and stopped keeping the database.
**Fix.** `is_log_left_beside` looks at every file that wants the name.
**Test.** `tests/defects/clients/database-copy-is-parted-from-its-hot-journal.sh`.
**Cost.** None.
