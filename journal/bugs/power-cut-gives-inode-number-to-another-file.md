# Power cut gives inode number to another file
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** A program creates a file, and a file server takes its handle, as an NFS server does for a workstation. The power fails before the file's first save. After the start somebody saves another file. The server, which keeps handles across restarts, then writes through the old one.
**Harm.** The new file has the old inode number, with the same generation, so the handle is not stale. The write goes into the other file, whose confirmed bytes are replaced with no copy.
**Cause, by reading.** A create is not synced (crates/site/src/lib.rs:180), so a power cut takes the counter back, and a start does not skip ahead (crates/tree/src/header.rs:110). The generation is always 0 (crates/fs/src/fuse/replies.rs:16).
**Fix.** A cold start skips 65,536 numbers. The site log is synced at least once in each file of 2 MiB, which cannot hold that many creates. Syncing each create, or reserving numbers in blocks, would cost a round or a row.
**Test.** `tests/defects/handles/power-cut-gives-inode-number-to-another-file.sh`. It showed one time in five. `no_inode_number_is_given_out_again_when_a_power_cut_has_undone_its_create` in `tools/sim/tests/all/saves.rs` fails every time without the fix.
**Cost.** Numbers pass 32 bits after 65,536 cold starts. A site that is restored from an old copy of its disks still gives out the numbers of its later life.
