# A restored site listed a conflict with itself, over a file that nobody had touched again
Status: fixed

**How it showed.** Once in seed 1 of `fleets::short_seeds_keep_every_promise`, as `NoNeedlessConflict`. Vim had renamed `plan.dwg` to `plan.dwg~` when a full disk refused its
new file. The site was backed up just then, and later restored. It then listed a `move-delete` conflict.

**Cause.** The site had sealed that rename as a move. Restored, it sealed it again as a delete and an equal file, as every cold start does with a rename to a backup's name.

**Fix.** A delete that meets the same site's move to a backup's name leaves no record (`tree/src/rules.rs`). The two files merge, as before.

**Test.** `saves::a_save_that_was_given_up_after_its_first_rename_leaves_no_record_when_a_backup_repeats_that`, in the simulator, passes. It was written with the fix.

**Cost.** A rule has changed, so all sites must run this version, as its other changes require anyway. If the restored site's delete is committed *before* its forgotten move, the record is still made.
**Review.** An independent review read the change and found no fault. It ran no variants.
