# On a node that was cut off, one `copy_file_range` stopped at the file's old end
Status: fixed

**How it showed.** While [paused-node-sends-old-version](paused-node-sends-old-version.md) was being fixed. The call waited until the node was back, and then copied no more than the file
used to have from that offset, which may be nothing. The next call was right.
**Cause.** `vfs_copy_file_range` cuts the length to the size that the kernel has before it tells the file system or `fanotify` of the call. No answer to either gives it back its length, and a refusal would break P6.
**Fix.** A short copy is allowed, and an empty one has done nothing, so it can be made again. If the gate finds that the file has grown past the call's offset, it stops the thread on its way out
with `ptrace`, and has the kernel restart the call (`fs/src/gate/copies.rs`).
**Test.** `tests/defects/nodes/cut-off-node-copies-to-old-end.sh` failed before, and passes now. By hand, with the node paused, under `serve --user`, with an offset and a timer's signals: 12 of 12 calls copied the line.
A program that followed a log with 8,000 such calls, beside appends on two nodes, had an exact copy.
**Cost.** The service allows `ptrace`. Such a call runs twice.
**What is left.** It is built only for x86-64, and fails for a thread that a debugger has. By reading, the gate also misses a call if the node comes back and refreshes the size
between the call's start and the gate's first look. That has not been seen. To stop every call would close it, but the stop counts as a signal, which cuts short a call that has bytes to copy.
**Review.** Run once with four threads that copied at given offsets while the node was cut off. Each got the new line, and a copy at the real end gave nothing. The code was not read.
**Review.** Only read, apart from ordinary copies with no fault, which were right. No flaw was found beyond those above.
