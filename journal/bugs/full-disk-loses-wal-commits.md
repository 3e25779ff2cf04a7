# A reader on a full disk undid a database's commits
Status: fixed

**How it showed.** Ten rows that were committed before the disk filled vanished, with no error.
**Cause.** A refused save at an unlock put an older `-shm` index back under the live mappings.
**Fix.** The index is never saved, and a database's refused writes are kept. See [Locks, databases and other sites](../locks-and-other-sites.md).
**Test.** `tests/defects/locks/full-disk-loses-wal-commits.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `databases::connections_that_come_and_go_on_a_full_disk_find_every_commit_in_the_log`.
**Cost.** Until there is room, such a database is busy for the site's other nodes.
**Review.** Run with a reader that checkpoints, which was refused, and with one that maps the database under `synchronous=normal`. Every commit was there.
