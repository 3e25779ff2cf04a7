# Spool files that another user deletes at once are protected as history for seven days, and can fill the disk
Status: fixed

**Found by** an independent test of the history.
**How it showed.** One user's job puts files into a spool folder, and a service deletes each at once. The disk fills, and a third user cannot save. In the control the job deletes its files itself.
**Cause.** crates/tree/src/local/last_save.rs logs each as a version that another user has deleted, and those never give way.
**Fix.** A [fleeting](scratch-drawings-raise-destruction.md) file that another user has removed gives way to its author's saves. Once that author has filled the disk's margin with them, the oldest give way to anybody. Counting them as the author's own versions would have been simpler, but another user's delete on a tight disk would then have dropped a single drawing, against P32.
**Test.** `tests/defects/commands/spool-files-fill-the-disk.sh`.
**Cost.** A spool file that lives long enough to be logged is still protected like any deleted file.
