# Spool files that another user deletes at once are protected as history for seven days, and can fill the disk
Status: tried and failed

**Found by** an independent test of the history.
**How it showed.** One user's job puts files into a spool folder, and a service deletes each at once. The disk fills, and a third user cannot save. In the control the job deletes its files itself.
**Cause.** crates/tree/src/local/last_save.rs logs each as a version that another user has deleted, and those never give way.
**Fix.** Letting what another user removed at once give way [cost a user her drawings](full-disk-drops-drawings-that-another-deleted.md), against P32, and was undone. Timing does not tell a spool file from work. A second look found that no rule can keep both promises. In both stories one user saves a file and another deletes it at once. They differ only in an `fsync`, and a `close` is as much a save. The third user's save fits only if some of those versions go, which P32 forbids to all but root. Refusing the job's saves sooner would break P6 instead. So the bytes stay, and `hawser retention --release --user` makes room.
**Test.** `tests/defects/commands/spool-files-fill-the-disk.sh`, which is expected to fail.
