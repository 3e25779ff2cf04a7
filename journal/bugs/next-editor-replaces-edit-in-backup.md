# Another site's edit follows a slow editor's backup, and the next editor replaces it there
Status: open

**How it showed.** In the audit's seed 950, which tried the fix for [edit-follows-slow-editors-backup](edit-follows-slow-editors-backup.md). One version was in no file at the end, where three to nine had been before.
**Cause.** By the story: the slow rename is sealed as a move, and a concurrent edit follows it with no record. Only the process that made the backup is known not to have seen that edit.
**Fix.** None has been tried.
**Test.** `tests/defects/audited/next-editor-replaces-edit-in-backup.sh`, which is expected to fail.
**Cost.** None.
