# Restoring a backup that was taken just after a change makes that change again
Status: tried and failed

**How it showed.** A backup held a rename as a draft. The file was then deleted, the site was restored, and the file came back with a `move-delete`
record. Nothing is lost.
**Cause.** A site cannot tell a restore from a crash, so it seals its drafts again. To the rules that is a second site making the change.
**Fix.** Withdrawing the second change afterwards was built, lost a save three times, and was removed: see
[lost-saves.md](../lost-saves.md#withdrawing-has-gone). We also weighed a rule that a move does not undo its own site's delete, and did not build it:
a real move over another file, made after the restore, would then remove both files.
**Test.** `tests/defects/admitted/busy-backup-brings-deleted-file-back.sh` is expected to fail.
**Cost.** None.
