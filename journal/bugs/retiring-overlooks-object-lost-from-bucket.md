# A site retired with the only copy of what the primary's bucket had lost
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** As in retiring-overlooks-unnoticed-damage, but the primary keeps its content in a bucket, which has lost an object. The vessel is connected, and has the only sound copy. `wait --site` and `site retire` both exit 0 without fetching it, and the survey gives EIO for good. The control loses no object.
**Cause.** crates/wan/src/fetch/inherit.rs, `is_sound`, reads nothing that is in a bucket, as fleet.md admits. A listing would show the loss. `node remove` does read there.
**Fix.** Whoever is about to give up another copy reads what is in the bucket too (`find_all_damage_in`): a retirement, a restore, and an import of a small file.
**Test.** `tests/defects/operator/retiring-overlooks-object-lost-from-bucket.sh`.
**Cost.** A retirement downloads all that the primary has in its bucket, piece by piece. That was not timed at size, and may take days for terabytes.
