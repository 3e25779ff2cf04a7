# Quota query drops all open files
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** An administrator's workstation is half-way through saving a drawing. It opens `$Extend\$Quota:$Q:$INDEX_ALLOCATION`, as SMB clients do to ask for a volume's quotas. Samba answers that by itself, with a handle that has no file. The node hangs up, the next write fails, and the old drawing returns.
**Harm.** All that a workstation has open is broken off: confirmed writes leave their names, later ones fail, and the node raises a false alarm.
**Cause, by reading.** Samba/vfs_hawser.c:379 sends `OPENED` with the inode number 0. crates/fs/src/samba/wire.rs:157 calls that "not in the protocol", which ends the connection and drops each of its handles.
**Test.** `tests/defects/reported/quota-query-drops-all-open-files.sh`, which is expected to fail.
