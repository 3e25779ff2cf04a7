# A backup that its owner has opened is closed again
Status: open

**Found by** a tester.
**How it showed.** A backup had been closed because another site had moved its file into a closed folder. Its owner opened it with `chmod`, and then renamed the original. The backup was closed again, without a record.
**Cause.** Every move of the original runs `closing_of_backups` (`tree/src/local/renames.rs`), which does not ask whether the mover, or the last `chmod` of the backup, had seen the rename.
**Test.** `tests/defects/imported/backup-is-closed-again-by-later-rename.sh`, which is expected to fail.
