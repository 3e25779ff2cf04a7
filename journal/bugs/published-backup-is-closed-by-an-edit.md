# A file that was handed out under a backup's name is closed
Status: fixed

**Found by** a tester.
**How it showed.** Its owner moved a file out of a closed folder to `plan.old`, while another site only edited it. `plan.old` got the mode 600, which shut out a colleague who had added to it.
**Cause.** `closing_of_backups` (`tree/src/local/renames.rs`) takes any `mover()` for a concurrent move, even one that the renamer had seen.
**Fix.** `BackedUp` names the directory in which the renamer saw the file. Only barriers that the file has come behind since then count.
**Test.** `tests/defects/imported/published-backup-is-closed-by-an-edit.sh`.
**Cost.** One more id in that operation.
