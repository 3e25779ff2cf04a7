# A backup went on under the bare mount point
Status: fixed

**Found by** a tester.
**How it showed.** A plain `umount` succeeded between two packs. The run made its folders anew on the node's disk, and reported a backup that no disk had.
**Cause.** Each object was written by its whole path.
**Fix.** The directory is held open, and all is done beneath that descriptor. Before adding the manifest, a run also compares the packs that it has stored with a listing.
**Test.** `tests/defects/reported/disk-unmounted-during-backup-passes.sh`.
**Cost.** The disk is busy during a run. One more listing of the packs.
