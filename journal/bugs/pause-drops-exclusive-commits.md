# A pause loses unsynced commits of a connection that never unlocks
Status: open

An independent test of the mount, SQLite and Samba found it. With `locking_mode=exclusive` a commit ends in no call but a write, so it is still staged when the lock is lost.

Not tried: save within the write that ends a commit frame, or that empties a journal. SQLite would also hear of a failure there.

Test: `tests/defects/clients/pause-drops-exclusive-commits.sh`.
