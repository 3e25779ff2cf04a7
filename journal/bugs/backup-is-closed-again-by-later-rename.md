# A backup that its owner has opened is closed again
Status: fixed

**Found by** a tester.
**How it showed.** A backup had been closed because another site had moved its file into a closed folder. Its owner opened it with `chmod`, and then renamed the original. The backup was closed again, without a record.
**Cause.** Every move of the original runs `closing_of_backups` (`tree/src/local/renames.rs`), which does not ask whether the mover, or the last `chmod` of the backup, had seen the rename.
**Fix.** A site that has seen the rename logs `Besides` with its own moves and changes of rights, and the primary then leaves that backup alone. A rename within a folder, a time or a value never makes it look.
**Test.** `tests/defects/imported/backup-is-closed-again-by-later-rename.sh`. Two tests in `tools/sim/tests/all/renames.rs` play both orders.
**Cost.** One more operation in such an entry, at level 6. A site that has still not heard of the rename can close the backup once more.
