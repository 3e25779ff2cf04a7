# A pending delete behind a handle for attributes removed a newer version
Status: fixed

**How it showed.** Found by a tester of the clients. The handle was closed after another site's save had arrived, and that save was deleted everywhere.
**Cause.** Samba opens such a handle with `O_PATH`, of which the kernel tells the node nothing.
**Fix.** At each delete by Samba the node looks in `/proc` for what that process has open by the name (`open_as` in `fs/src/process.rs`).
**Test.** `tests/defects/saves/samba-pending-delete-behind-attribute-handle.sh` showed it before, and holds now.
**Cost.** A delete through Samba reads a link for each of that process's descriptors. Not measured. It sees nothing if the mount point is given through a symbolic link, or Samba's processes are hidden from the node.
