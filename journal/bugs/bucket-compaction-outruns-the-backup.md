# Compaction took a file out of the bucket, and a restored backup then lacked it
Status: fixed

**How it showed.** Found by a tester of the operator's tools. A node's disk was restored from a backup soon after a compaction. A drawing from before the backup gave `EIO`.
**Cause.** The old pack left the bucket as soon as its live blobs were durable on the node's own disk.
**Fix.** All packs on the disk are moved to the bucket before one is deleted there (`compact` in `content/src/reclaim.rs`).
**Test.** `tests/defects/bytes/bucket-compaction-outruns-the-backup.sh` showed it before, and holds now.
**Cost.** Such a compaction closes the open pack early. The bucket is not compacted while a large file is open for writing, whose packs must stay on the disk.
**Review.** By a tester, of the fix as it then was: Compacted four packs with a large file open, further saves and three kills, then restored the backup: all files were whole. Compaction and the mover can race for one pack, which logs a harmless "No such file or directory".
