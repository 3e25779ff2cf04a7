# An editor behind Samba replaced a version that it never saw, through a node that was down when it read the file
Status: fixed

**How it showed.** It had been suspected in [samba-reconnect-forgets-stale-editor](samba-reconnect-forgets-stale-editor.md). The node that was read restarted before its neighbour was back.
A save through that neighbour then replaced another site's version with no copy.
**Cause.** What a neighbour had yet to be told was only in the memory of the node that was read. A queue that was full dropped it too.
**Fix.** A node sends its whole table to each neighbour when it starts, when that one has been down, and when the queue for it was full. This only fills gaps, so an old record does not replace a newer one.
**Test.** `tests/defects/saves/returning-node-misses-samba-editor.sh` failed before and passes now.
**Cost.** One more kind of message. The table is sent at each start, a fifth of a second for each 256 KiB, and a node does not wait for it before it serves.
**Review.** Run with kills in place of stops, and with the returning node holding an older record of the same name. The unseen version stayed as a copy.
