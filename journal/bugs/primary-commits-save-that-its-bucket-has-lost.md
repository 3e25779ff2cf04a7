# The primary calls a save committed whose bytes its bucket had lost before
Status: fixed

**Found by** an independent test of the operator's tools.
**Promise.** `committed` means that the primary has the bytes. P38. content.md: "Before a version from another site is shown, or called committed, the blobs of it that were here already are read."
**How it showed.** The primary's bucket loses an object that only a deleted survey needs. A vessel then saves the same bytes as a new file. None cross the link, yet `wait` exits 0 and the file is "committed (safe at the primary site)". Once the vessel has left, it gives EIO ashore. The control loses no object.
**Cause.** crates/site/src/bytes/pull.rs, `vouch`, relies on `Store::find_damage_in`, which calls whatever is in a bucket sound without reading it.
**Why it is open.** That remedy was weighed, and not built for lack of time. `vouch` works on a batch, so a bucket that is down would hold up unrelated versions. And each small change to a large file would read all of it from the bucket, with a request for each chunk. It needs a check for each version, outside the batch, that reads by ranges.
**Variant, by reading.** A site that answers `Topic::Keep`, for one of two copies of another site, takes its bucket's word too.
**Fix.** See [the proof of bytes](../proof.md).
**Test.** `tests/defects/operator/primary-commits-save-that-its-bucket-has-lost.sh`.
