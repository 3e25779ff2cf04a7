# After a crash, a database's log was copied into its conflict copy
Status: fixed

**How it showed.** In an independent review of [database-regains-its-name-without-its-log](database-regains-its-name-without-its-log.md). A database in WAL mode that had a conflict copy was in use when its node
crashed or stopped. Afterwards the copy had the name and the log's pages. The copy's own commits were in no file.
**Cause.** A database whose node has gone gives up its claim to its name, since the disk may be a backup. Its rival got the name at once, and the log stayed beside that.
**Fix.** It keeps the name at its own site until it has been cleared up and released (`Kept::BesideLog`, set in `tree/src/local/hold.rs`). Only then does the log decide.
**Test.** `crash-copies-log-into-conflict-copy.sh` and `restart-copies-log-into-rival-database.sh` in `tests/defects/locks` failed before, and pass now.
**Cost.** The data format was raised. As before, such a database and its copy may have changed places after the crash.
**Review.** Run at a site of one node, killed twice, and at one of three: a hot rollback journal, the conflict copy in use, a rival that is deleted meanwhile, and rivals that arrive only after the crash. Each database was sound and had its own commits, at both sites. A full disk was not run.
