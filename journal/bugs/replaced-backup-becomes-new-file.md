# Replacing a backup within 2 s of deleting and rewriting its document can make it a new file, with no history
Status: open

**Found by** the simulator, at seed 1099512700686.
**How it showed.** A document is saved by way of a backup, deleted and written again. Within 2 s another node renames an open temporary file over the backup.
**Cause.** Not traced.
**Fix.** None has been tried.
**Test.** `tests/defects/simulated/replaced-backup-becomes-new-file.sh`, which is expected to fail.
