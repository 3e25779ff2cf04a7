# An import brings a log beside another database if the source lists the log first
Status: open

**How it showed.** Found by a tester of the fixes. The next reader wrote it over the newer database, whose earlier version is in the history.
**Cause.** The import knows that a database differs only once it has come to it.
**Fix.** [Two fixes](import-brings-log-of-another-database.md) left this. Holding each log back until the end of the import was not tried.
**Test.** `tests/defects/history/import-brings-log-that-is-listed-first.sh`, which is expected to fail.
**Cost.** None.
