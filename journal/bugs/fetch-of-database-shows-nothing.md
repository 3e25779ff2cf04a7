# `fetch` of a database succeeded and left the old one in sight
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** A folder waits for an unmetered link. The office copies a new database with its write-ahead log over the one there. Aboard, `hawser fetch survey.db` succeeds, but the file still has the old bytes, and keeps them until the vessel is in port.
**Cause.** A regression of bf54226d. In crates/tree/src/shown/frozen.rs, `freeze_databases_ahead_of_logs`, keeps the database back for its log, which the fetch neither asks nor waits for. By reading.
**Fix.** That commit was undone, at the cost that [copied-database-lands-before-its-journal](copied-database-lands-before-its-journal.md) is open again.
**Test.** `tests/defects/fleet/fetch-of-database-shows-nothing.sh`.
