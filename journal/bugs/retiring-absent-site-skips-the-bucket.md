# Retiring an absent site skips the bucket if any file is incoming
Status: fixed

**Found by** an independent test of the operator's tools.
**Promise.** P38, P134; fleet.md: "`retire` first reads all that the primary stores, also in a bucket", and refuses an absent site that may have the last sound copy of a file.
**How it showed.** A vessel has the only sound copy of a committed survey, since the primary's bucket has spoilt it unnoticed. The vessel is away, and one other file of its is still incoming. `site retire` does not read the bucket, and exits 0. The survey gives EIO for good. In the control nothing is incoming, and it refuses.
**Cause.** crates/wan/src/fetch/inherit.rs scrubs the bucket in `fill_gaps`. `inherit` never gets there if it has first asked an absent site for any incoming or missing version. `has_sole_history` then relies on `find_damage_in`, which reads nothing that is in a bucket.
**Regression:** yes. add2bfc0 has undone a part of the fix for retiring-overlooks-object-lost-from-bucket. That is by reading: no earlier build was run.
**Fix.** `inherit` scrubs the bucket before it asks anybody. The retirement still goes by known damage, of which a store keeps 65,536 blobs. A bucket that has lost more was not tried.
**Cost.** Such a retirement now reads the bucket like any other, and fails while that is down.
**Test.** `tests/defects/operator/retiring-absent-site-skips-the-bucket.sh`.
