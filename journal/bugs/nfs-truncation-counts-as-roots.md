# Emptying a file through NFS counts as root's doing, so `restore --by USER` undoes nothing and succeeds
Status: fixed

**Found by** an independent test of fixes to the history.
**How it showed.** A workstation opens a drawing with O_TRUNC and closes it. `truncate` and `ftruncate` do likewise. In the control it also writes.
**Cause.** crates/fs/src/open/handles.rs, `author`, learns the user only from a write.
**Fix.** The user cannot be learnt: Ganesha 4.3 takes the user's credentials for a write, a commit and a create, but not for an open or `ftruncate` (`FSAL_VFS/file.c`).
So such a save is credited to `(unknown)`, and `restore --by USER` names the file and fails.
**Test.** `tests/defects/connectors/nfs-truncation-counts-as-roots.sh`, which failed without the fix.
