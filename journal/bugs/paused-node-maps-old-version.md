# A mapping on a node that is paused shows an old version
Status: tried and failed

**How it showed.** The documents admitted it. If the save had emptied the file first, the reader can then get `SIGBUS`.
**Cause.** The processor reads a mapped page with no call that anybody could stop.
**Fix.** None for a pause: a save would have to wait for a node that may be dead (P12), and on a machine that resumes, the program may run before the node does.
[A node that runs](cut-off-node-maps-old-version.md) is now waited for, or drops its pages. That leaves one which is killed, takes over 0.2 s to do so, or has just lost the path to the saving node, and a file that is open for writing on a node that is cut off.
Taking a lock refreshes the file, so programs that lock are not affected.
Not tried: a private `mmap` through a handle that bypasses the cache should make Linux drop a file's pages without the node. The gate might use that for a node that is killed, though only where a program still has a descriptor.
**Test.** `tests/defects/nodes/paused-node-maps-old-version.sh`, which is expected to fail.
**Cost.** None.
