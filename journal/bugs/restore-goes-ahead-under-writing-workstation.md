# A restore succeeded under a workstation that was writing the file
Status: fixed

**Found by** an independent test of fixes to the history.
**How it showed.** A workstation keeps a log open, and syncs each line. Between two lines root restores an earlier version, which exits 0. In the control the workstation has closed the log for good.
**Cause.** crates/node/src/restore/mod.rs, `writers`, takes a file with nothing unsaved for closed. Ganesha goes on writing through its old handle.
**Fix.** Any descriptor for writing refuses a restore again.
**Test.** `tests/defects/connectors/restore-goes-ahead-under-writing-workstation.sh`.
**Cost.** [An NFS save blocks a restore](nfs-save-blocks-restore.md) again.
