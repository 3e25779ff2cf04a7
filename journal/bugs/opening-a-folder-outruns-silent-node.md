# Opening a folder shows bytes that were written over on a node that cannot save
Status: tried and failed

**How it showed.** It is what is left of [opening-a-folder-outruns-unsent-writes](opening-a-folder-outruns-unsent-writes.md). The new bytes are on no disk, and only their own node has ever shown them.
**Cause.** That node is paused, cut off, full or slow, and no other knows which files it has written over.
**Fix.** The call asks it, and gives up once it is down, or after 5 s. To wait longer or to refuse would let any one dead node stop every `chmod` (P12, P6). To know beforehand, the site would have to
log the first write to each private file, and a store into a mapping gives no occasion for that.
**Test.** `tests/defects/access/opening-a-folder-outruns-silent-node.sh`, which is expected to fail.
**Cost.** None.
