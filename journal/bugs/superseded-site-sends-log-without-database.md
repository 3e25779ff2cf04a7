# A superseded site delivered a database's log, which overwrote the fleet's commits
Status: fixed

**How it showed.** In an independent review of [superseded-site-confirms-saves](superseded-site-confirms-saves.md), whose fix brought it. A program had a database in WAL mode open on an old disk, and
the fleet had changed that database too. The old disk's log arrived beside the fleet's database, and the next program to open that copied it in. The fleet's commit was in no file.
**Cause.** A superseded site refuses changes, and counted the clearing up of a database as one. The log was then released as a file of its own.
**Fix.** Clearing up only finishes earlier work, so it is allowed (`site/src/founding.rs`). The database is delivered whole, and meets the fleet's as a conflict.
**Test.** `tests/defects/locks/superseded-site-sends-log-without-database.sh` failed before, and passes now.
**Cost.** None known.
**Review.** Run with databases left open until the alarm, in WAL mode and in the middle of a transaction, which the fleet had changed, renamed or deleted. The program was then killed, once with its node. Every commit arrived in a sound database, and nothing uncommitted. Superseded sites of several nodes were not run.
