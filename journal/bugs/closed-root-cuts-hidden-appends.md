# A node that may neither trace programs nor enter the root cuts long appends
Status: open

**How it showed.** Found by a tester of the fixes. Three such nodes appended records of 2 MiB, and a third were not whole.
**Cause.** `probe_inode_lock` in `fs/src/fuse/cache.rs` cannot reach the file, and that is taken for the end of the call.
**Fix.** None was tried. The gate could make the probe, as it makes the lookup of a refresh.
**Test.** `tests/defects/saves/closed-root-cuts-hidden-appends.sh`, which is expected to fail.
**Cost.** None.
