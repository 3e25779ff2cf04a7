# SQLite gives up on a database that another node has open for over 17 s, whatever its timeout
Status: open

**How it showed.** In the review of [third-node-gives-up-its-turn](third-node-gives-up-its-turn.md). With a busy timeout of a minute, a reader got `locking protocol` behind a turn of 25 s. It is a clear error, and nothing is lost.
**Cause.** SQLite asks for the index a hundred times, and its busy timeout does not cover that. The node decides how long each ask takes, but does not know what the program would bear.
**Fix.** A longer wait for all was tried, and was [a bug itself](wal-reader-waits-a-minute.md). Not tried: the node could let SQLite map an empty index and refuse it the locks for rebuilding that, which SQLite
should take for a recovery and wait out by its own timeout. That changes what keeps two nodes from one log, and a program with no timeout would no longer wait its turn at all.
**Test.** `tests/defects/locks/sqlite-gives-up-behind-long-turn.sh`, which is expected to fail.
**Cost.** None.
