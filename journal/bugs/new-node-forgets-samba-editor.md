# An editor behind Samba replaced a version that it never saw, through a node that had joined since it read the file
Status: fixed

**How it showed.** The review of [samba-reconnect-forgets-stale-editor](samba-reconnect-forgets-stale-editor.md) gave a node a new disk between the read and the save. Another site's version was replaced with no copy.
**Cause.** A node passed on only what was read after its neighbour had joined.
**Fix.** A node that sees another join sends it the whole table, in batches of the same message.
**Test.** `tests/defects/saves/new-node-forgets-samba-editor.sh` failed before and passes now.
**Cost.** Each neighbour keeps a copy of its table in memory until the new node has it. That takes a fifth of a second for each 256 KiB, and the new node does not wait for it before it serves.
**Review.** Run: all three nodes were given new disks in turn between the read and the save, and the copy was still made. Read: a neighbour that restarts before it has sent its table
does not send it afterwards, so the new node then depends on the other neighbour. That was not run.
