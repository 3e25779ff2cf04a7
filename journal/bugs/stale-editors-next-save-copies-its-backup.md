# A stale editor's second save makes a needless copy of its backup
Status: fixed

**How it showed.** Found with vim, by a tester of [the rule for unread work](../unread-work.md), which had brought it. The unseen version stayed both as a copy of `f` and as one of `f~`.
**Cause.** Vim creates `f` itself, and so is its maker. Its rename of that to `f~` passed for putting a new file in the place of the backup that it had deleted unread.
**Fix.** A rename to the file's own backup is never its maker's save.
**Test.** `tests/defects/saves/stale-editors-next-save-copies-its-backup.sh`.
**Cost.** None.
