# A mirror brings a lost file back where the source no longer has it
Status: fixed in 0.3.0, whose script holds. What follows is from when it was open

**Found by** an independent test of the operator's tools.
**Promise.** P36; moving-in.md: "Each pass brings over the edits, renames, deletes and rights", and `--compare` "exits 0 only if a pass has nothing left to do".
**How it showed.** As mirror-takes-lost-file-for-deleted, but the source then moves the files into a private folder. The next pass brings the new one back at its old, public name. No pass moves it, and `--compare` exits 0, saying that it "was moved in the tree". The control leaves out the damage.
**Cause.** crates/import/src/mirror/merge.rs, `follow_move`, remembers the move as done if the file is not shown. Only afterwards does `step_for_file` land it.
**Regression:** yes, of the fix for mirror-takes-lost-file-for-deleted. That is by reading: no earlier build was run.
**Remedy.** In `follow_move`, do not land a lost version that is not shown and whose source has moved: forget it, and add the file anew at its new place. The old version must not land by itself once its bytes are stored, as it did after a plain import of the same bytes. So delete or move it first, or at least list the file and exit 1.
**Test.** `tests/defects/operator/mirror-brings-lost-file-back-in-the-open.sh`.
