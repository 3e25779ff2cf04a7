# A mirror takes a lost file whose record is closed for a deleted one
Status: fixed in 0.3.0, whose script holds. What follows is from when it was open

**Found by** an independent test of the operator's tools.
**Promise.** P36, P138; moving-in.md: `--compare` "exits 0 only if a pass has nothing left to do". fleet.md: a missing version "is never given up", also once its record is closed.
**How it showed.** As mirror-takes-lost-file-for-deleted, but the administrator closes the two records, as `hawser conflicts` advises: the old server still has the files. No pass brings them over again, and `--compare` exits 0, saying that they were deleted and saved in the tree. The control leaves the records open.
**Cause.** crates/import/src/mirror/mod.rs takes `lost` from `own_lost_saves`, which for the sake of backups now leaves out those whose record is closed.
**Regression:** yes. add2bfc0 has undone a part of the fix for mirror-takes-lost-file-for-deleted. That is by reading: no earlier build was run.
**Remedy.** Let `own_lost_saves` return all again, and filter the closed records only in the backup.
**Test.** `tests/defects/operator/mirror-takes-dismissed-loss-for-delete.sh`.
