# A database that is opened while its log is on its way lacks commits at other sites until it has crossed again
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** A database is copied into the tree with its large write-ahead log, and the vessel should keep it back. Somebody at the office runs a query, so SQLite writes the log into the database and deletes it. The vessel now shows the first database with no log, until the second has crossed. A query there succeeds and lacks confirmed transactions: a state that the office never showed.
**Cause.** No database waits for its log (copied-database-lands-before-its-journal), so this stops at its first look. A fix that looked only at incoming logs failed the second, since one that is deleted no longer is incoming.
**Fix.** None has been tried.
**Ended** by [holding entries](../arrivals.md). The removal of the log follows the save of the database that has its commits.
**Test.** `tests/defects/fleet/opened-database-lands-without-its-log.sh`.
