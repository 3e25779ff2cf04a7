# A rename to a backup's name exposes a file that was put away and deleted
Status: open

**Found by** a tester.
**How it showed.** One site moved a file into a closed folder, and later deleted it. Another renamed it to `salaries.old`, which everybody could then read.
**Cause.** `closing_of_backups` (`tree/src/local/renames.rs`) heeds a move only while the original has no removal.
**Test.** `tests/defects/imported/rename-to-old-exposes-file-that-was-moved-and-deleted.sh`, which is expected to fail.
