# Two nodes lost each other's commits in a database that had become a conflict copy
Status: fixed

**How it showed.** A tester let two directories merge while a database was open in WAL mode, and opened the copy on a second node. That node's commit was confirmed, and the first program's next one overwrote it.
Once [the transactions' locks stayed on their node](first-query-of-a-log-takes-thirty-rounds.md), both could even write at once.

**Cause.** The site log knows an index by the place that comes with a lock. A file that was opened by a conflict name sent none, so nothing kept the second node out, and it built an index of its own.

**Fix.** A lock on such a file carries its shown place, if that is an index's (`LockRequest::on` in `fs/src/locks/mod.rs`).

**Test.** `tests/defects/locks/two-nodes-write-database-that-became-a-copy.sh`.

**Cost.** With a place, the lock also counts for the index that has the original name, if there is one. So programs of those two databases on different nodes can have to take turns.
