# Lost marker stops all reads
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A node's bucket loses one object, the 39 bytes of `in-use`. All packs are there, and so is `owner`, which names this very disk. From its next pack or start on, the node takes the bucket for down: every read of an older file waits for ever, `verify` and `take-bucket` fail, and nothing moves there any more. No page names that object. The runbook says to bring the cluster back, and content.md offers `reset`, which refuses the primary's only node.
**Harm.** Hang.
**Cause, by reading.** Crates/content/src/remote.rs:197, `find_marker`, writes the marker only while the node has no pack there, and takes no other proof that the bucket is the right one.
**A way to mend it.** Write it again if `owner` names this disk, or a pack of this disk is there. Or let `take-bucket` do so.
**Test.** `tests/defects/sectors/lost-marker-stops-all-reads.sh`, which is expected to fail.
