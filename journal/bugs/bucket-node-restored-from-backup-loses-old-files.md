# A node restored from a backup lost old files that its bucket still had
Status: fixed

**How it showed.** Compaction had moved a file to a later pack. The restored disk knew nothing of that pack, and wrote its next one over it.

**Cause.** A node learnt what was in its bucket from its own stubs alone.

**Fix.** At each start it lists its objects, takes in and indexes the packs that it does not know, and numbers new ones above them. It never puts a
pack over an object that has other records.

**Test.** `tests/defects/bytes/bucket-node-restored-from-backup-loses-old-files.sh` failed before, and passes now. Also
`a_disk_from_a_backup_takes_in_the_later_packs_and_overwrites_none`.

**Cost.** The bucket's keys must allow listing. A start waits up to 5 s for a bucket that is silent, and each pack costs one more request.

**Review.** An independent review read the change, and ran the story with the bucket down at the restored node's start. That lost a file:
[restored-bucket-node-starts-in-outage](restored-bucket-node-starts-in-outage.md).
