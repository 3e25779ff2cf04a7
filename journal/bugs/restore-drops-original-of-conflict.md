# Restoring a directory brought back a conflict copy without its original
Status: fixed

**How it showed.** The two were deleted five seconds apart. Only the copy came back, under the original's name, and the restore succeeded.

**Cause.** Of all that had had one name, only what was deleted within 2 s of the last came back. A name that was in use was passed over in
silence.

**Fix.** All files that were in the tree side by side come back, which the log's order shows (`node/src/restore/choice.rs`). Each is looked
for by itself, so a second run adds the copies that a first did not reach. A file whose name is now another's is reported as left out,
unless it was saved over or is back already.

**Test.** `tests/defects/fleet/restore-drops-original-of-conflict.sh` failed before and passes now. Variants are in
`people::a_restore_brings_back_all_that_wanted_one_name_or_says_what_it_left_out`.

**Cost.** A restore now exits with 1 where a deleted file's name has been used again.
**Review.** An independent review removed a tree with a conflict in it, and a directory that had been removed and made again. All came back, and a
second run added nothing.
