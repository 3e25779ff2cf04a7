# Spool files that another user deletes at once are protected as history for seven days, and can fill the disk
Status: tried and failed

**Found by** an independent test of the history.
**How it showed.** One user's job puts files into a spool folder, and a service deletes each at once. The disk fills, and a third user cannot save. In the control the job deletes its files itself.
**Cause.** crates/tree/src/local/last_save.rs logs each as a version that another user has deleted, and those never give way.
**Fix.** Letting what another user removed at once give way [cost a user her drawings](full-disk-drops-drawings-that-another-deleted.md), against P32, and was undone. Timing does not tell a spool file from work.
**Test.** `tests/defects/commands/spool-files-fill-the-disk.sh`, which is expected to fail.
