# On a node that is cut off, one `copy_file_range` stops at the file's old end
Status: tried and failed

**How it showed.** While [paused-node-sends-old-version](paused-node-sends-old-version.md) was being fixed. The call waits until the node is back, and then copies no more than the file
used to have from that offset, which may be nothing. The next call is right.
**Cause.** `vfs_copy_file_range` cuts the length to the size that the kernel has before it tells the file system or `fanotify` of the call.
**Fix.** The gate stops this call too, and so mends its bytes, but cannot give it back its length. It could only refuse it, and cannot tell this call from one that
merely overlaps an append, which must not fail.
**Test.** `tests/defects/nodes/cut-off-node-copies-to-old-end.sh`, which is expected to fail.
**Cost.** None.
