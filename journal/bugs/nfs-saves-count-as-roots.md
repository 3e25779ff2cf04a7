# Saves through NFS count as root's, so `restore --by USER` undoes nothing and succeeds
Status: open

**Found by** an independent test of the connectors.
**How it showed.** Ransomware at Ola's workstation overwrites a drawing through NFS. The log says that root saved it, and `hawser restore --at ... --by ola` finds nothing to undo, and succeeds.
**Cause,** by reading. a save is by the user who opened the handle (`unsaved.uid = handle.uid` in crates/fs/src/open/writing.rs), and Ganesha opens existing files as root.
**Fix.** None has been tried.
**Test.** `tests/defects/connectors/nfs-saves-count-as-roots.sh`, which is expected to fail.
