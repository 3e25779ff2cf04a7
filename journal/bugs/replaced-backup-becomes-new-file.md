# Replacing a backup within 2 s of deleting and rewriting its document can make it a new file, with no history
Status: fixed

**Found by** the simulator, at seed 1099512700686.
**How it showed.** A document is saved by way of a backup, deleted and written again. Within 2 s another node renames an open temporary file over the backup.
**Cause.** Before another user renames a file, its draft is sealed, so that the history names the right person. That makes a fresh backup in the draft another file. The rename's source was spared this, but not its target.
**Fix.** Both are (`seal_lingering_save` in `tree/src/local/draft.rs`).
**Test.** `tests/defects/simulated/replaced-backup-becomes-new-file.sh`.
**Cost.** Such a rename shares an entry, and so a user in the history, with the save before it.
