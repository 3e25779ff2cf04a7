# A file that a workstation has saved through NFS cannot be restored while Ganesha keeps it open
Status: fixed

**Found by** an independent test of the connectors.
**How it showed.** A workstation overwrites a drawing and closes it. `hawser restore` then says that somebody is writing to it, also after 100 s. So what a workstation has destroyed cannot be put back, by `--version` or by `--at`.
**Cause.** Ganesha keeps a descriptor for writing long after its client's close, and any such descriptor refused a restore.
**Fix.** An NFS server's descriptor is a use of its own (`fs/src/locks/claims.rs`), which refuses nothing. Its unsaved writes, half-written files and locks still do.
**Test.** `tests/defects/connectors/nfs-save-blocks-restore.sh`.
**Cost.** A workstation that has a file open, with all its writes saved and no lock, does not keep a restore or a mirror off it.
