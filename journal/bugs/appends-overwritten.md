# Appends through `RWF_APPEND` overwrote each other across nodes
Status: fixed

**How it showed.** Three nodes appended with `pwritev2`. Two thirds of the confirmed records were overwritten.
**Cause.** The kernel sends such an append as a write at the size that it last saw.
**Fix.** On a site of several nodes, the node reads the caller's system call in `/proc` (`fs/src/appends.rs`): for a handle's first write after each save, for a write that jumps
to the end, and for all once the handle has used the flag. It cannot if it may not trace the caller, or if the write comes through `io_uring`. It also misses a handle's first
flagged write if that directly continues an unsaved plain one.
**Test.** `tests/defects/saves/appends-overwritten.sh`, which failed before and passes now.
**Cost.** One read of `/proc` for each save, on sites of several nodes.
**Review.** An independent review tried the flag after an unsaved patch, between another node's appends, which held. It found [write-in-place-is-appended](write-in-place-is-appended.md).
