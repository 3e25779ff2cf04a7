# Saves through NFS count as root's, so `restore --by USER` undoes nothing and succeeds
Status: fixed

**Found by** an independent test of the connectors.
**How it showed.** Ransomware at Ola's workstation overwrites a drawing through NFS. The log says that root saved it, and `hawser restore --at ... --by ola` finds nothing to undo, and succeeds.
**Cause,** by reading. a save is by the user who opened the handle (`unsaved.uid = handle.uid` in crates/fs/src/open/writing.rs), and Ganesha opens existing files as root.
**Fix.** A write through an NFS server's handle is by the user whom the kernel names for that write.
**Test.** `tests/defects/connectors/nfs-saves-count-as-roots.sh`.
**Cost.** None.
