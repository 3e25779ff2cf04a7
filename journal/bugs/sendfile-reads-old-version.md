# `sendfile` missed another node's save
Status: fixed

**How it showed.** Seconds after the save it sent the old bytes and the old length.
**Cause.** `sendfile`, `splice` and `copy_file_range` use the kernel's size and pages without asking. On Linux 6.18 they do so even through a handle that bypasses the cache, which we tried first.
**Fix.** When an open file changes, the node makes the kernel take its size and drop its pages, before it confirms the change to the node that made it. See [What the kernel may keep](../fresh-reads.md#what-the-kernel-may-keep).
**Test.** `tests/defects/nodes/sendfile-reads-old-version.sh`, which failed before and passes now.
**Cost.** A save waits for that on each node that has the file open, for 0.2 s at most. A node that is paused or cut off can tell its kernel nothing: see [paused-node-sends-old-version](paused-node-sends-old-version.md).
**Review.** An independent review tried saves of the same size and time, and mappings, which held. While the reader's node was reading or saving the file, `sendfile` was stale
up to 49 times in 200. After a further change that was never with a reader, but still once in 200 while that node was saving, on a loaded machine. That case has not been traced.
