# A backup from before the retention brought deleted files back
Status: fixed

**How it showed.** The promise checker's seeds 9626 and 1, before 0e48e28. The README admitted it.
**Cause.** The restored site submitted again what the fleet had committed, deleted and forgotten.
**Fix.** Such entries are known by their ids. See [One way back](../rejoining.md). A backup that is made in the middle of a change is
[another matter](busy-backup-brings-deleted-file-back.md).
**Test.** `tests/defects/admitted/old-backup-brings-deleted-file-back.sh`. It was written after 11c8d10, and has never been seen to fail. The checker no
longer keeps forgetting and restores apart.
**Cost.** As there.
**Review.** Run with the backup at a former primary, an heir, and two sites at once: see
[restored-former-primary-never-rejoins](restored-former-primary-never-rejoins.md). The deleted file never came back.
