# `sendfile` on a paused node sends an old version
Status: fixed

**How it showed.** A descriptor that was already open sent the old bytes after another node's save had returned. The same happened on a node that was cut off or killed.
**Cause.** The kernel answers `sendfile`, `splice` and `copy_file_range` from its pages and its own idea of the size. From Linux 6.5 to 6.18.44 at least, no flag of a handle
changes that (`fuse_splice_read`), as a first attempt with `FOPEN_DIRECT_IO` found. Pages have no timeout, and a node that is paused cannot have them dropped.
**Fix.** Those calls now ask first. `fanotify` stops each read of the mount until a second process, the gate (`fs/src/gate/reads.rs`), lets it pass. It lets a plain `read` pass
at once, and any other after an `fstat`, which the node answers only when it is fresh and has [refreshed the kernel](busy-node-sends-old-version.md). No clock is involved.
When the node dies, the gate has the kernel drop the pages of the files that are still open, and ends.
**Test.** `tests/defects/nodes/paused-node-sends-old-version.sh`, `cut-off-node-sends-old-version.sh` and `killed-node-sends-old-version.sh` failed before and pass now.
**Cost.** At first only on a site of several nodes, and [now on all](sendfile-during-truncation-gives-zeros.md). Each read takes a trip to the gate and an `open` by it: 4 KiB took 166 µs against 68 at the median, in one run of a debug build on a busy machine, and reads of 1 MiB were about as fast as before. One more process, which stays root, and one `fanotify`
group, of which Linux allows a user 128. A read that is under way when the node dies may get `EPERM`. Every read breaks a write lease (`F_SETLEASE`).
A node that is not started as root has no gate, says so in its log, and is as before.
**What is left.** [cut-off-node-copies-to-old-end](cut-off-node-copies-to-old-end.md), since fixed. A mapping is read by the processor, with no call to stop. On a dead mount the kernel
keeps the size, and any page that is still in a pipe, or mapped [with no descriptor](killed-node-maps-old-version.md).
**Review.** Run with the node paused: `splice`, `sendfile` from the start and from the old end, and `RWF_NOWAIT`, on descriptors for reading and for both, after a rewrite in place that kept the size,
shortened the file or lengthened it. None of the 24 gave old bytes. `io_uring` was not tried.
