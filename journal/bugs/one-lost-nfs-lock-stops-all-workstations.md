# One workstation's lost NFS lock makes every workstation's changes fail
Status: open

**Found by** an independent test of the connectors.
**How it showed.** Kari's workstation has a lock on one file when the node is paused. Afterwards every change from every workstation fails with EIO, in any file, for as long as she keeps hers open. Nothing tells her of it.
**Cause,** by reading. crates/fs/src/locks/lost.rs stops the whole process that held the lock, and Ganesha is one process for all users and machines.
**Fix.** None has been tried. By Ganesha 4.3's source it opens an existing file and locks it as root, so the node does not learn whose lock it was unless that user has written.
To stop only the writes to the locked file would let its holder change other files without the lock, against P66.
**Test.** `tests/defects/connectors/one-lost-nfs-lock-stops-all-workstations.sh`, which is expected to fail.
