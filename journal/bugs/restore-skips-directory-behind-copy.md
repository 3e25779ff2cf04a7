# Of a file and a directory that wanted one name, `restore` brought back only one
Status: fixed

**How it showed.** A whole directory stayed deleted, and the restore succeeded.

**Cause.** Only things of the kind that was deleted last were looked at.

**Fix.** Every directory that went with the removal comes back, and the files beside it. See
[restore-drops-original-of-conflict](restore-drops-original-of-conflict.md).

**Test.** `tests/defects/fleet/restore-skips-directory-behind-copy.sh` failed before and passes now. Variants are in
`people::a_restore_brings_back_all_that_wanted_one_name_or_says_what_it_left_out`.

**Cost.** None known.
**Review.** An independent review removed a tree with a conflict in it, and a directory that had been removed and made again. All came back, and a
second run added nothing.
