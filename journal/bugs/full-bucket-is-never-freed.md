# Full bucket is never freed
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A node's bucket fills, so the next pack stays on the disk. The users delete nearly all files, and the retention passes. Not one object is deleted from the bucket, although most of them hold nothing but waste. So it stays full for good, and all new content gathers on the node's disk until that refuses saves.
**Harm.** Broken promise.
**Cause, by reading.** Crates/content/src/reclaim/mod.rs:217, 226, `compact`: before it deletes an object it moves every local pack to the bucket, even if it has copied nothing out of that object. A full bucket refuses that, and crates/site/src/bytes/room.rs:358 then drops the rest of the waste.
**A way to mend it.** Move only the packs that have copies from this object, and delete first the objects that have nothing in use.
**Test.** `tests/defects/sectors/full-bucket-is-never-freed.sh`, which is expected to fail.
