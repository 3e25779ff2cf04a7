# A database that another site renames is parted from the log that was copied in with it
Status: open

**Found by** a tester, with real SQLite in both modes.
**How it showed.** A cut-off site copies a database and its log over the old one, which another site renames. The save follows the rename, and the log stays. A query then lacks the log's commits, or finds half a transaction.
**Cause.** The log is a new file, so nothing moves it. Its [note](../database-logs.md) names the version by its bytes, which are looked for only among the sides of its own name.
**Fix.** None has been tried. The note would have to name the object too, and the log be shown wherever that is. By hand: move the log beside the database before opening that.
**Test.** `tests/defects/clients/renamed-database-leaves-its-log-behind.sh`, which is expected to fail.
