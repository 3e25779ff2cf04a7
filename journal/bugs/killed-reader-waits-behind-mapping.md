# A reader cannot be killed while a mapping of its file waits for a silent node
Status: open

**How it showed.** In the review of [killed-reader-waits-for-silent-node](killed-reader-waits-for-silent-node.md). A block was damaged on two nodes, and the third was down. One program waited for it
through a mapping, and `cat` then read the file. Both were killed, and `cat` was still there 15 s later. Of six programs that waited side by side in different calls, four stayed, in the kernel's `folio_wait_bit_common`.
**Cause.** A guess from that: the kernel reads ahead for the mapping, and keeps those pages locked until the node answers. No signal reaches such a request, and whoever has the kernel drop the file's pages waits for them.
**Fix.** None has been tried. The node could fail a read for the kernel's cache that has waited long.
**Test.** `tests/defects/nodes/killed-reader-waits-behind-mapping.sh`, which is expected to fail.
**Cost.** None.
