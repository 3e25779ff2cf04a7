# A pending delete behind a handle for attributes removed a newer version
Status: fixed

**How it showed.** Found by a tester of the clients. The handle was closed after another site's save had arrived, and that save was deleted everywhere.
**Cause.** Samba opens such a handle with `O_PATH`, of which the kernel tells the node nothing.
**Fix.** At each delete by Samba the node looks in `/proc` for what that process has open by the name (`open_as` in `fs/src/process.rs`).
**Test.** `tests/defects/saves/samba-pending-delete-behind-attribute-handle.sh` showed it before, and holds now.
**Cost.** A delete through Samba reads a link for each of that process's descriptors. Not measured. It sees nothing if the mount point is given through a symbolic link, or Samba's processes are hidden from the node.
**Review.** By a tester, of the fix as it then was: The test is as strict as the original (only the client moved to lib.sh), fails on the older build and holds on the new. The fix also holds as a service and with another spelling, but a preview defeats it (samba-preview-defeats-attribute-handle).
