# Moving an old file over a name deleted a conflict copy of that name
Status: fixed

**How it showed.** In a tester's random run on three sites. A file manager had previewed a version which then became a conflict copy. When it moved an unrelated file over the real name, that copy was deleted at every site.
Moving one of two copies over the original could delete the other in the same way.
**Cause.** Two stale editors trade places, so as not to make a copy with each save: a save replaces the copy that it was made from (`own_copy`, `tree/src/local/stale.rs`). Any file that a reader of that copy renamed counted as made from it.
**Fix.** It does so only if it is new, is no conflict copy, and was created by that very program.
**Test.** `tests/defects/saves/move-over-a-file-deletes-its-copy.sh` and `other-moves-delete-a-copy.sh` failed before, and pass.
**Cost.** A stale editor that waits over 2 s before it renames its file into place leaves one more copy each time.
**Review.** By a tester, of the fix as it then was: Holds for an old file moved in after a delete or a backup, exchanged, or moved by mv. It misses links and a reused temporary name (link-over-a-file-deletes-its-copy). Unrecorded cost: a stale editor that renames its file twice, or takes it from mktemp, now leaves one more copy with each save.
