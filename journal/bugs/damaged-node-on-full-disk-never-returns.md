# A node with damaged metadata and a nearly full disk never catches up
Status: fixed

**Found by** an independent test of a site's nodes.
**How it showed.** A site's disks are nearly full, and one node's metadata is damaged. It has no room for a neighbour's, since it keeps the damaged rows and the old log. Root deletes most of the files, and the other two get their room back. The third deletes nothing, and stays `catching-up` for ever. Extended attributes stand in for many files here: all it takes is metadata that is larger than the free space.
**Cause,** by reading. crates/site/src/bytes/stranded.rs, `make_room_to_catch_up`, looks for a neighbour in `nodes()`. With blank rows and its log set aside, the node has no roster, so it finds none and never sweeps.
**Fix.** A node that knows no roster asks the neighbours that it remembers, in turn. Each answers only from a view that its majority has confirmed.
**Test.** `tests/defects/site/damaged-node-on-full-disk-never-returns.sh`.
**Cost.** None.
