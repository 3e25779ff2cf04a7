# A paused transaction undid another node's commits
Status: fixed

**How it showed.** The paused program's `COMMIT` failed, as it should, but its journal rolled back 20 committed rows.
**Cause.** Only saves to the locked file itself were refused, and SQLite does not lock its journal.
**Fix.** A companion's writes stand or fall with the lock on its database. See [Locks, databases and other sites](../locks-and-other-sites.md).
**Test.** `tests/defects/locks/paused-node-undoes-sqlite-commits.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `databases::a_writer_whose_node_was_given_up_has_no_more_commits_acknowledged`.
**Cost.** None known.
**Review.** An independent review ran one variant, with `journal_mode=persist` and a transaction larger than SQLite's cache. The commit was refused, the 20 rows stayed, and `integrity_check` passed.
