# A node that was restored while its bucket was down lost old files
Status: fixed

**How it showed.** In a review of [bucket-node-restored-from-backup-loses-old-files](bucket-node-restored-from-backup-loses-old-files.md). People saved during the outage. Afterwards a file from
before the backup gave `EIO`, whatever was restarted, and some packs never moved.
**Cause.** The node could not list the bucket, and gave its new packs the numbers of the bucket's later ones. Those were then never read.
**Fix.** `content/src/forgotten.rs`. At a start, a pack that has the number of another in the bucket is copied to a new number, and the bucket's is taken in. A node that
started without the list asks for it before it stores or deletes an object, or takes one for lost. If that shows forgotten packs, the bucket counts as down, and the log says to restart.
**Test.** `tests/defects/bytes/restored-bucket-node-starts-in-outage.sh` failed before, and passes now. Also `a_disk_from_a_backup_that_starts_in_an_outage_loses_neither_old_files_nor_new`.
**Cost.** Such a node needs one restart after the outage, and reads of old files wait until then. Keys that may not list the bucket now make it count as down.
