# A mapping on a node that is paused shows an old version
Status: tried and failed

**How it showed.** The documents admitted it. If the save had emptied the file first, the reader can then get `SIGBUS`.
**Cause.** The processor reads a mapped page with no call that anybody could stop.
**Fix.** None for a pause: a save would have to wait for a node that may be dead (P12), and on a machine that resumes, the program may run before the node does.
[A node that runs](cut-off-node-maps-old-version.md) is now waited for, or drops its pages. That leaves one which takes over 0.2 s to do so, or has just lost the path to the saving node, and a file that is open for writing on a node that is cut off.
Taking a lock refreshes the file, so programs that lock are not affected.
[A node that has died](killed-node-maps-old-version.md) is now mended, by the gate, where a program still has a descriptor. The pages go when the gate has searched `/proc`, for which no save waits.
A dead mount opens nothing, so for a mapping with no descriptor the gate would have to hold every mapped file open beforehand. We chose not to: each restart of a node would then end every program that runs from the mount.
The gate now [does the same for a node that has stalled](../kernel.md#mappings-on-a-node-that-stands-still), and a node that is cut off drops the pages of writable files too. The script pauses the gate as well.
A closed descriptor, a changed page and a lost path [have since been mended](../hooks.md#mappings).
**Test.** `tests/defects/nodes/paused-node-maps-old-version.sh`, which is expected to fail.
**Cost.** None.
