# A node that was stopped on a nearly full disk never catches up
Status: fixed

Found by an independent test of a site's nodes. The files had been deleted meanwhile, but the node had no room for the snapshot or the log that said so.

**Cause.** A node reclaimed only by its own rows, once those were current.

**Fix.** A node that is short of room, and fails to store entries, rows or a snapshot, sweeps by one confirmed view of a neighbour's (`site/src/bytes/stranded.rs`). A first try did that only for a snapshot. The node then stuck in the same way while it replayed the log.

**Test.** `site/node-stopped-while-full-never-returns`.

**Cost.** One more message between nodes. While a node is stuck, a neighbour walks its tree for up to a fifth of the time.
