# A slow stale editor left no copy if Hawser did not know its backup's name for one
Status: fixed

**How it showed.** It is what is left of [slow-stale-editor-leaves-no-copy](slow-stale-editor-leaves-no-copy.md). An editor renamed a version that it had not seen to `hull.previous`, paused, and put
its own in place. There was no copy and no record, and its next save replaced the backup. `hawser history` had the version, under the backup's name.
**Cause.** A rename to a name that `is_backup_of` does not know was sealed as a move, and only what had been deleted was brought back.
**Fix.** That of [slow-editor-of-reclaimed-version-leaves-no-copy](slow-editor-of-reclaimed-version-leaves-no-copy.md): the copy no longer depends on where the version went.
**Test.** `tests/defects/saves/slow-editor-with-unknown-backup-leaves-no-copy.sh` failed before, and passes.
**Cost.** See there.
**Review.** Run: see [slow-editor-of-reclaimed-version-leaves-no-copy](slow-editor-of-reclaimed-version-leaves-no-copy.md).
