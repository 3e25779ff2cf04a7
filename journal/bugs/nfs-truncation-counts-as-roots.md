# Emptying a file through NFS counts as root's doing, so `restore --by USER` undoes nothing and succeeds
Status: open

**Found by** an independent test of fixes to the history.
**How it showed.** A workstation opens a drawing with O_TRUNC and closes it. `truncate` and `ftruncate` do likewise. In the control it also writes.
**Cause.** crates/fs/src/open/handles.rs, `author`, learns the user only from a write.
**Fix.** None has been tried.
**Test.** `tests/defects/connectors/nfs-truncation-counts-as-roots.sh`, which is expected to fail.
