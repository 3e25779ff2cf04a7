# Power cut gives inode number to another file
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A program creates a file, and a file server takes its handle, as an NFS server does for a workstation. The power fails before the file's first save. After the start somebody saves another file. The server, which keeps handles across restarts, then writes through the old one.
**Harm.** The new file has the old inode number, with the same generation, so the handle is not stale. The write goes into the other file, whose confirmed bytes are replaced with no copy.
**Cause, by reading.** A create is not synced (crates/site/src/lib.rs:180), so a power cut takes the counter back, and a start does not skip ahead (crates/tree/src/header.rs:110). The generation is always 0 (crates/fs/src/fuse/replies.rs:16).
**Test.** `tests/defects/handles/power-cut-gives-inode-number-to-another-file.sh`, which is expected to fail.
