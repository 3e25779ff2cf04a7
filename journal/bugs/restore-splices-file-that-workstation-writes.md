# A restore between a workstation's writes through NFS splices two versions
Status: fixed

**Found by** an independent test of the history.
**How it showed.** A job on a workstation writes a file, syncs, and writes on through the same descriptor. Between two of its writes somebody restores an earlier version. That is not refused, and the job's next write lands behind the old bytes. In the control nobody restores.
**Cause.** crates/fs/src/locks/claims.rs. `Use::NfsWrite` refuses no restore, whether or not the workstation has closed the file, and the restore then writes in place, under the workstation's descriptor.
**Fix.** It was a regression. An NFS server's descriptor refuses a restore again.
**Test.** `tests/defects/connectors/restore-splices-file-that-workstation-writes.sh`.
**Cost.** [The older bug](nfs-save-blocks-restore.md) is open again.
