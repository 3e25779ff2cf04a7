# Pruning deleted a pack that the newest backup needed
Status: fixed

**Found by** a tester, by reading, with no fault.
**How it showed.** A disk image ended in a short label that an earlier backup had stored. After `prune` no backup had the image, nor did the next, and both commands exited with 0.
**Cause.** Pruning had a walker of its own, which took any part of at most 16 KiB for a chunk. A file's last list can be that small.
**Fix.** The walker is gone. Pruning reads each backup that stays with the code of `verify`, and keeps every pack that a record was read from. See [the decision](../pruning-by-reading.md).
**Test.** `tests/defects/reported/prune-deletes-pack-that-newest-backup-needs.sh`; `crates/backup/tests/pruning.rs`.
**Cost.** Pruning, and its preview, take as long as verifying.
