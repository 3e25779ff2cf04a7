# A database got its name back without its log, and lost its commits
Status: fixed

**How it showed.** `merge-parts-locked-database-from-its-log.sh` failed in 5 of 20 runs on a busy machine: the commits of one database were in none.

**Cause.** A merge had given a database in WAL mode a conflict name, and its log had gone along. If its rival was closed first, then the command that ended its locks
also gave it the plain name back. That command looked for a log to clear up beside the new name, found none, and let the database go. The clearing up, too, went by
the name that the handle had last seen.

**Fix.** A database stays where it is while a log is left beside the name that it had before the command (`tree/src/frozen.rs`). The clearing up looks the database up afresh (`fs/src/database/closing.rs`).

**Test.** `tests/defects/locks/database-regains-its-name-without-its-log.sh` closes them in that order. It failed each time before, and passes now.

**Cost.** None known.
**Review.** Run: killing the program instead of closing it held. Stopping or killing the node did not: see [crash-copies-log-into-conflict-copy](crash-copies-log-into-conflict-copy.md).
After that fix, 36 databases (three states, against twelve things that another site did meanwhile) kept every commit through a close, a killed program, a killed or stopped node, a restore, and a delivery.
