# On a node that is cut off, one `copy_file_range` stops at the file's old end
Status: tried and failed

**How it showed.** While [paused-node-sends-old-version](paused-node-sends-old-version.md) was being fixed. The call waits until the node is back, and then copies no more than the file
used to have from that offset, which may be nothing. The next call is right.
**Cause.** `vfs_copy_file_range` cuts the length to the size that the kernel has before it tells the file system or `fanotify` of the call.
**Fix.** The gate stops this call too, and so mends its bytes, but cannot give it back its length. It could only refuse it, and cannot tell this call from one that
merely overlaps an append, which must not fail.
**Experiments**, on Linux 7.3, where it still shows. A listener that denies the call at the end of a file makes it fail with `EPERM`, so refusing is possible. But the event does not say what length is left, and
the kind that does (`FAN_PRE_ACCESS`) is refused on FUSE with `EOPNOTSUPP`. So the gate would have to refuse every such call that a lapse of the lease overlaps, and an ordinary `cp` would fail at each election (P6).
A `cp` is never wrong as it is: its `open` brings the size. Telling the kernel too large a size needs a node that runs, and the message that [made a seek lose data](paused-node-overwrites-saved-line.md).
**Test.** `tests/defects/nodes/cut-off-node-copies-to-old-end.sh`, which is expected to fail.
**Cost.** None.
