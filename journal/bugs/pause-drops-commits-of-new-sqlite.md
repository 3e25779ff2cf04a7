# A pause dropped the commits of a recent SQLite
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** A program had a database to itself in WAL mode, and did not sync. After a pause of its node, no commit was there.
**Cause.** A commit was known by the order of its writes: a frame's header, and then its page. Recent releases write the page first.
**Fix.** [The log's checksums decide](../database-logs.md#which-write-commits), after each write.
**Test.** `tests/defects/workstations/pause-drops-commits-of-new-sqlite.sh`, and `pause-drops-commits-written-in-any-order`.
**Cost.** Each write to a log reads one or two frame headers, and a commit frame is summed once more.
