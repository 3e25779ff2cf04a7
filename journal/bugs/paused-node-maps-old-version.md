# A mapping on a node that has no lease shows an old version
Status: tried and failed

**How it showed.** The documents admitted it for a node that is paused or cut off. It also happens for 2 to 5 ms on a healthy node that has just started, or has lost its lease
by being slow: in three of five runs of 60 saves on a new fleet. If the save had emptied the file first, the reader can then get `SIGBUS`.
**Cause.** The processor reads a mapped page with no call that anybody could stop, and a save waits only for nodes that have a lease.
**Fix.** None for a pause: a save would have to wait for a node that may be dead (P12). A node that runs could have the pages dropped whenever it has no lease, but the next fault would bring them back.
Taking a lock refreshes the file, so programs that lock are not affected.
**Test.** `tests/defects/nodes/paused-node-maps-old-version.sh`, which is expected to fail.
**Cost.** None.
