# An idle connection writes into another site's version of a database
Status: fixed

Found by an independent test with real clients. A connection that had asked nothing before another site's version arrived then committed. Every site got a corrupt mixture, and no copy.

**Cause.** SQLite holds the database by a descriptor and finds the log by name. It checks that the file has not moved before it opens a journal, but not before it writes a log or rolls a hot journal back.

**Fix.** `fs/src/sqlite/outdated.rs` notes at SQLite's lock whether the file still has the name that it was opened by. While such a connection has its lock, its process cannot read the log, nor write or remove the log or the journal. To refuse the lock itself would be simpler, but would now and then fail a reader that merely opens as a version arrives.

**Test.** `clients/idle-connection-writes-into-anothers-database.sh`. `clients/outdated-connection-leaves-log-alone.sh` adds the journal modes, a pool, a rotation and another node.

**Cost.** Such a connection gets an I/O error, and must be closed. Until then so do its process's other connections to that name.
