# A `SELECT` at another site rolled a committed transaction back
Status: fixed

**How it showed.** The other site had the new database and still showed its journal.
**Cause.** The journal's delete left the site 2 s late, and SQLite took it for the remains of a crash.
**Fix.** A journal in use never leaves its site. See [Locks, databases and other sites](../locks-and-other-sites.md).
**Test.** `tests/defects/audited/sqlite-journal-reader-undoes-commits.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `databases::the_death_of_a_writer_or_of_its_node_leaves_other_sites_nothing_to_recover`.
**Cost.** None known.
**Review.** Run with the modes `delete`, `truncate`, `persist` and `memory`, and `VACUUM`: see [sqlite-wal-reader-loses-commits](sqlite-wal-reader-loses-commits.md). No
reader's count ever went back.
