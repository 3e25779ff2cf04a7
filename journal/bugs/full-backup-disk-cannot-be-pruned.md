# A full backup disk could not be pruned
Status: fixed

**Found by** a tester.
**How it showed.** `prune` unlisted the old backups, failed with `ENOSPC`, and freed no pack.
**Cause.** The note came before the deletes.
**Fix.** If there is no room for the note, it is written after them.
**Test.** `tests/defects/administrator/full-backup-disk-cannot-be-pruned.sh`.
**Cost.** None.
