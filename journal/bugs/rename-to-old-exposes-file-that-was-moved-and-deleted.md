# A rename to a backup's name exposes a file that was put away and deleted
Status: fixed

**Found by** a tester.
**How it showed.** One site moved a file into a closed folder, and later deleted it. Another renamed it to `salaries.old`, which everybody could then read.
**Cause.** `closing_of_backups` (`tree/src/local/renames.rs`) heeds a move only while the original has no removal.
**Fix.** `BackedUp` names the directory in which the renamer saw the file, so a move shows whether or not the file has been deleted since.
**Test.** `tests/defects/imported/rename-to-old-exposes-file-that-was-moved-and-deleted.sh`.
**Cost.** None.
