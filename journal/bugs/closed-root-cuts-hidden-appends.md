# A node that may neither trace programs nor enter the root cuts long appends
Status: fixed

**How it showed.** Found by a tester of the fixes. Three such nodes appended records of 2 MiB, and a third were not whole.
**Cause.** `probe_inode_lock` in `fs/src/fuse/cache.rs` cannot reach the file, and that is taken for the end of the call.
**Fix.** The probe is an errand, like the lookup of a refresh, and the gate runs any errand that the node's user may not (`fs/src/fuse/errands.rs`).
**Test.** `tests/defects/saves/closed-root-cuts-hidden-appends.sh` failed before, and passes.
**Cost.** None. It does not help a node that was never root, whose gate has no more rights than it has.
