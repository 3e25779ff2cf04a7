# An absent vessel's log hid an office's save of the database
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** A vessel copies a database with its large write-ahead log over the one in the tree, and sails when only the database has crossed. The offices go on showing the old one. Oslo now saves that. Bergen has the bytes, but shows them under no name for as long as the vessel is away, and `hawser wait --site oslo` hangs.
**Cause.** A regression of bf54226d. In crates/tree/src/shown/frozen.rs, `freeze_databases_ahead_of_logs`, freezes the whole object until the log has landed, and with it all that other sites do to it later. By reading.
**Fix.** That commit was undone, at the cost that [copied-database-lands-before-its-journal](copied-database-lands-before-its-journal.md) is open again.
**Test.** `tests/defects/fleet/absent-vessels-log-hides-offices-database.sh`.
