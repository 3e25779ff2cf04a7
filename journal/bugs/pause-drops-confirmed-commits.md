# A pause loses commits that SQLite has confirmed
Status: fixed

An independent test of the mount, SQLite and Samba found it. In WAL mode with `synchronous=normal`, a row was gone after its node had been paused for over 10 s.

Cause: giving up the index's write lock saved only the index. The log stayed staged for up to 2 s, and was thrown away with the lock.

Fix: that unlock saves the log first. SQLite ignores an error there, so a pause between the last write and the end of that save could still lose that one commit,
until [the write itself saved it](pause-drops-exclusive-commits.md).

Cost: each commit in WAL mode now takes a save, as with `synchronous=full`. On a busy machine, 200 with `synchronous=normal` took 9.1 s before and 9.9 s after on one node, and 7.1 and 10.4 s on three (medians of three alternate runs).

Test: `tests/defects/clients/pause-drops-confirmed-commits.sh`.
