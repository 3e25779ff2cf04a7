# A `SELECT` at another site lost half of a database's commits
Status: fixed

**How it showed.** With one writer in WAL mode and one query at each site, about 40 of 80 confirmed commits vanished.
**Cause.** SQLite's readers write, and the writer's files were replaced under its locks.
**Fix.** Locked files are frozen, and other sites are sent only the database. See [Locks, databases and other sites](../locks-and-other-sites.md).
**Test.** `tests/defects/wrong-answers/sqlite-wal-reader-loses-commits.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `databases::readers_at_both_sites_cost_no_commit_and_make_no_copy`.
**Cost.** Another site's version waits while a file is locked. A database in WAL mode is open on one node at a time.
**Review.** Run: 21 databases at once for 30 s, written at a site of three nodes and read at another. They covered five journal modes, switching modes, exclusive locking,
`VACUUM`, checkpoints by either side, `mmap_size`, `synchronous=off`, a symbolic link, reconnecting writers, and read-only or lasting readers. Every commit was at both
sites, with no error, copy or failed integrity check.
