# An edit that has followed a script's rename can still be deleted without a copy
Status: open

**How it showed.** In the review of [next-editor-replaces-edit-in-backup](next-editor-replaces-edit-in-backup.md). The edit is only in the history if a directory has taken its old name, or once `logrotate` has aged it out.
**Cause.** By reading. Only a file counts as having the old name. And a file that is renamed, and whose name is filled at once, goes on as another object, which has no trail.
**Fix.** The fix for that bug was the attempt, and covers the usual ways. Nothing further has been tried for these two.
**Test.** `tests/defects/saves/strayed-edit-loses-its-trail.sh`, which is expected to fail.
**Cost.** None.
