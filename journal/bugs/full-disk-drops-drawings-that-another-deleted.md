# One user could make a site give up another's drawings
Status: fixed

**Found by** an independent test of fixes to the history.
**How it showed.** Alice saves twelve drawings, with fsync. A job of Carol's deletes each as it appears, and Carol then fills the disk. The drawings can no longer be restored. In the control the job comes a few seconds later.
**Cause.** crates/site/src/bytes/guarantee.rs, `Protection::Spooled`, lets whatever another user removed within 2 s give way to anybody.
**Fix.** The fix for [spool files](spool-files-fill-the-disk.md) is undone.
**Test.** `tests/defects/history/full-disk-drops-drawings-that-another-deleted.sh`.
**Cost.** That bug is open again.
