# A delete through Samba did nothing while the name's earlier holder was open
Status: fixed

**How it showed.** Found by a tester of the fixes. It succeeded, and the file stayed.
**Cause.** The fix of [samba-pending-delete-removes-renumbered-file](samba-pending-delete-removes-renumbered-file.md) took every such delete for the old handle's.
**Fix.** Samba deletes only what it has open. So the node goes by whether the client has the present file open, where `/proc` tells (`deletes_earlier_version` in `fs/src/samba.rs`).
**Test.** `tests/defects/saves/samba-delete-of-renumbered-name-does-nothing.sh` showed it before, and holds now.
**Cost.** None.
