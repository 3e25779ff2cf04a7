# A file that a workstation has saved through NFS cannot be restored while Ganesha keeps it open
Status: open

**Found by** an independent test of the connectors.
**How it showed.** A workstation overwrites a drawing and closes it. `hawser restore` then says that somebody is writing to it, also after 100 s. So what a workstation has destroyed cannot be put back, by `--version` or by `--at`.
**Cause,** by reading. Ganesha keeps a descriptor for writing after its client's close. crates/fs/src/in_use/watch.rs allows for that, and the restore's check does not.
**Fix.** None has been tried.
**Test.** `tests/defects/connectors/nfs-save-blocks-restore.sh`, which is expected to fail.
