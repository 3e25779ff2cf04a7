# A site retired with the only copy of what the primary's bucket had lost
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** As in retiring-overlooks-unnoticed-damage, but the primary keeps its content in a bucket, which has lost an object. The vessel is connected, and has the only sound copy. `wait --site` and `site retire` both exit 0 without fetching it, and the survey gives EIO for good. The control loses no object.
**Cause.** crates/wan/src/fetch/inherit.rs, `is_sound`, reads nothing that is in a bucket, as fleet.md admits. A listing would show the loss. `node remove` does read there.
**Fix.** Whoever is about to give up another copy reads what is in the bucket too: a retirement, and a restore.
**Test.** `tests/defects/operator/retiring-overlooks-object-lost-from-bucket.sh`.
**Cost.** A retirement downloads all that the primary has in its bucket, [pack by pack](retiring-reads-bucket-chunk-by-chunk.md).
