# Another site's edit follows a slow editor's backup, and is deleted with it
Status: open

**How it showed.** In the audit's seed 843, after [stale-editor-moves-unseen-version-away](stale-editor-moves-unseen-version-away.md) had been fixed. Nine versions were in no file at the end,
all of documents whose slow editors keep a backup in another directory or under an unusual name.
**Cause.** By the story: the editor had seen the version that it moved, so nothing is held, and the rename is sealed as a move. The other site's edit arrives later, and follows it.
**Fix.** None has been tried.
**Test.** `tests/defects/audited/edit-follows-slow-editors-backup.sh`, which is expected to fail.
**Cost.** None.
