# On a full disk, a file whose bytes cannot be saved can take the name of one that was made and deleted in the last 2 s
Status: open

**Found by** a whole run of the tests.
**How it showed.** As in dated-name-is-replaced-by-unsaved-file, but the file that is deleted just before the rename is under 2 s old. The rename succeeds, and the name has no bytes.
**Cause.** Probably that deleting a file which is still a draft vacates no name (`is_or_was_just_taken`).
**Fix.** None has been tried.
**Test.** `tests/defects/clients/unsaved-file-takes-young-files-name.sh`, which is expected to fail.
