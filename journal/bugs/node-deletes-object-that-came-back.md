# A node deleted an object that had been put back into its bucket
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** A node makes its index again while its bucket lacks one object. The administrator puts the object back. The node never reads it again, also not after `verify` and a restart, and its next sweep deletes it: the only copy of a file that the tree shows. In the control the index is not lost, and the file reads again.
**Cause.** crates/content/src/packs.rs, `scan`, takes a missing or short object for an empty pack that was read whole. So `catch_up` does not note it as unread, as it does for a bad sector, and a sweep finds nothing alive in it.
**Fix.** A missing or short object counts as a pack that could not be read. It is kept, and each start scans it again.
**Test.** `tests/defects/operator/node-deletes-object-that-came-back.sh`.
**Cost.** While such an object stays lost, a start waits for the bucket to answer.
