# Crashs copy fails every backup restore
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** The vessel's node is killed while a script rewrites a drawing. That leaves the old version and a conflict copy, and both are committed everywhere. Later the idle office makes a backup, which succeeds and verifies. Restoring it gives every byte, and yet ends with "not all is there as it was" and 1. So does every backup of every site from then on, even once the conflict is settled by keeping both. In the control the script finishes.
**Harm.** Wrong answer.
**Cause, by reading.** Crates/backup/src/extract.rs:162 takes the mark that a crash leaves on its copy for a file that was growing when the backup was made.
**Test.** `tests/defects/checked/crashs-copy-fails-every-backup-restore.sh`, which is expected to fail.
