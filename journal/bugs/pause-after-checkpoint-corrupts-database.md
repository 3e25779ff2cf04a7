# A pause after a checkpoint corrupted a database
Status: fixed

**Found by** an independent test of the clients.
**How it showed.** With `synchronous=off` in WAL mode, the database was malformed on every node after a pause of its own.
**Cause.** The restarted log was saved while the checkpoint's writes were still staged, and those were thrown away with the lock.
**Fix.** That of [pause-drops-exclusive-commits](pause-drops-exclusive-commits.md): the database is saved before its log is restarted.
**Test.** `tests/defects/clients/pause-after-checkpoint-corrupts-database.sh`.
**Cost.** None.
