# Nfs change of case is skipped
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A Linux workstation renames `hull.dwg` to `Hull.dwg`. The folder must then list the new spelling, or the rename must fail.
**Harm.** A rename returns success, and has not been made.
**Cause, by reading.** Ganesha looks the new name up, finds the same file, and answers without a call. `hides_other_spelling` (crates/fs/src/names/respelling.rs:66) hides another spelling from Samba, and from a thread that is in `rename`, but not from an NFS server.
**Test.** `tests/defects/workstations/nfs-change-of-case-is-skipped.sh`, which is expected to fail.
