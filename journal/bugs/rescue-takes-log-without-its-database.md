# A rescue takes a database's log without the database
Status: fixed

**Found by** an independent test of the primary and the members.

**How it showed.** Just after commits in WAL mode, `site rescue` archived only the `-wal` and `-shm` files, and exited 0.

**Cause.** Files were judged one by one, and the database's own had not changed.

**Fix.** A database and its log or journal are listed together, whichever has changed.

**Test.** `tests/defects/members/rescue-takes-log-without-its-database.sh`.

**Cost.** A larger archive.
