# Through NFS, a reader's sync sends half of another workstation's rewrite to other sites
Status: open

**Found by** an independent test of the mount and Samba.
**How it showed.** What is left of readers-fsync-publishes-half-a-rewrite. One workstation is half-way through overwriting a drawing. Another user, who has only opened it for reading, syncs it on another workstation. The other site then shows the half under the real name. In the control the reader does not sync.
**Cause,** by reading. Not traced. Likely crates/fs/src/open/finishing.rs: the server is one process for all clients, and may commit through the writer's own descriptor.
**Fix.** None has been tried.
**Test.** `tests/defects/clients/nfs-readers-commit-publishes-half-a-rewrite.sh`, which is expected to fail.
