# An absent vessel's log kept a database readable after `chmod`
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** A vessel copies a database with its large write-ahead log over the one in the tree, and sails when only the database has crossed. Oslo then closes the database with `chmod 600`. At Bergen `hawser wait --site oslo` succeeds, but anybody can read it for as long as the vessel is away.
**Cause.** A regression of bf54226d. In crates/tree/src/shown/frozen.rs, `freeze_databases_ahead_of_logs`: the frozen faces keep their attributes, and `authors_of_hidden` in hidden.rs does not look at those. By reading.
**Fix.** That commit was undone, at the cost that [copied-database-lands-before-its-journal](copied-database-lands-before-its-journal.md) is open again.
**Test.** `tests/defects/fleet/absent-vessels-log-keeps-database-open.sh`.
