# Through NFS, a reader's sync sent half of another user's rewrite to other sites
Status: fixed

**Found by** an independent test of the mount and Samba.
**How it showed.** One workstation was half-way through overwriting a drawing. Another user synced it, and the other site showed the half.
**Cause.** One program's opens count together, and the server is one program for all its clients.
**Fix.** The server writes and commits as the user, so its commit speaks only for that user's writes (`committed_part`, `fs/src/nfs.rs`). The rest is made durable, and stays unfinished.
**Test.** `tests/defects/clients/nfs-readers-commit-publishes-half-a-rewrite.sh`, which failed without the fix.
**Cost.** None known. All of one user's workstations still count as one program.
