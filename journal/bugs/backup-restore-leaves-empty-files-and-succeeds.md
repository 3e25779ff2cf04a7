# A restore into the mount left empty files, and succeeded
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** With two nodes of three full, most files were empty, and the exit status was 0.

**Cause.** Each file was named and dropped. Only a `syncfs` at the end was checked, and the mount refuses a save at its close.

**Fix.** A file is named only after its close has succeeded. An `fsync` for each would cost hours for a large tree, and `syncfs` does cover local disks. The same mistake was in `samba-failover`, which now syncs its files, and in every command whose output is a file, which now closes it. All other writers of the tools sync.

**Test.** `tests/defects/commands/backup-restore-leaves-empty-files-and-succeeds.sh`.

**Cost.** None.
