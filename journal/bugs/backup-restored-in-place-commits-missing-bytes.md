# A backup of a running node that is restored in place calls files committed that have no bytes
Status: fixed

**How it showed.** Found by reading, while [the restore into an empty directory](backup-of-running-node-commits-missing-bytes.md) was being fixed.
**Cause.** A node tells that its files are a copy by its `content` directory, which such a restore keeps.
**Not tried.** The site could look for missing bytes at every cold start. That would give up files whose bytes are only out of reach, as on a volume that is not mounted.
**Fix.** A node that is alone looks for what has gone after each start, and a read does so at any site. If no site within reach can supply such a version, it is missing. A `hawser wait` [waits for that](wait-after-restore-in-place-returns-early.md) if the backup has kept its files' times. See [missing versions](../missing-versions.md).
**Test.** `tests/defects/recovery/backup-restored-in-place-commits-missing-bytes.sh`.
