# Unreadable object is never repaired
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** The cluster finds one of a node's objects spoilt, and answers 500 for it, and properly for all others. A read of that drawing on that node waits for ever, although both neighbours have it. `verify` waits too, and repairs nothing. If the object is deleted instead, which is the control, all goes well.
**Harm.** Hang.
**Cause, by reading.** Crates/content/src/remote.rs:142, `try_get`, takes any error for an outage of the whole bucket, and crates/site/src/bytes/mod.rs:177, `read`, then waits without asking a neighbour. `Remote::get` holds a scrub or a compaction at that object likewise.
**A way to mend it.** If the marker can be read and an object keeps failing, fetch its blobs from elsewhere.
**Test.** `tests/defects/sectors/unreadable-object-is-never-repaired.sh`, which is expected to fail.
