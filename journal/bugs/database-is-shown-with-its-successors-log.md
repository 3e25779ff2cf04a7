# A database was shown beside the log of its next version
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** An instrument's database is copied into the tree with its log twice. The first time the log is large, and the vessel keeps the database back. The second time, after a checkpoint, the database is large. The second log lands, and the vessel shows it beside the FIRST database. A query there succeeds, and finds no rows.
**Cause.** A regression of bf54226d. In crates/tree/src/shown/frozen.rs: the log's landing thaws the first database, which `is_late` then takes for one that has just got new bytes. So the log does not wait for its own. By reading.
**Fix.** That commit was undone, at the cost that [copied-database-lands-before-its-journal](copied-database-lands-before-its-journal.md) is open again.
**Test.** `tests/defects/fleet/database-is-shown-with-its-successors-log.sh`.
