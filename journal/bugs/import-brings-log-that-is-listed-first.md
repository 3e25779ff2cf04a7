# An import brings a log beside another database if the source lists the log first
Status: fixed

**How it showed.** Found by a tester of the fixes. The next reader wrote it over the newer database, whose earlier version is in the history.
**Cause.** The import knows that a database differs only once it has come to it.
**Fix.** A log that meets a database in the tree waits until the whole source has been read, and comes in only if that database is the source's own (`mismatch` in `import/src/packer/waiting.rs`). [Two earlier fixes](import-brings-log-of-another-database.md) decided on what had been read so far. See [import-and-restore](../import-and-restore.md).
**Test.** `tests/defects/history/import-brings-log-that-is-listed-first.sh` showed it before, and holds now.
**Cost.** None.
