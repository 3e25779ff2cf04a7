# A mapping on a running node that had no lease showed an old version
Status: fixed

**How it showed.** It was a part of [paused-node-maps-old-version](paused-node-maps-old-version.md). On a node that was cut off it lasted as long as the cut. On a healthy node that had just started, or had lost
its lease by being slow, it lasted 2 to 5 ms: in three of five runs of 60 saves on a new fleet.
**Cause.** A save waited only for nodes that had a lease, and a node had pages dropped only when it heard of a change.
**Fix.** A save also asks the nodes that have no lease, and one that has pages answers once it has dropped them (`site/src/leases/mod.rs`). One that does not answer within a lease is not waited for until it does again.
A node that no majority has answered for a lease has its pages dropped (`fs/src/fuse/cache.rs`), so the next read of them waits.
**Test.** `tests/defects/nodes/cut-off-node-maps-old-version.sh` showed it before, and holds now. `a_node_with_mapped_pages_is_waited_for_although_it_is_no_tenant` was written with the fix.
In 1.5 s of saves from 0.2 s after each of eight pauses, a mapping missed 161 of 859 before, and none of 574 after.
**Cost.** While a node has no lease, each save makes a round trip to it, and waits for up to 0.3 s if it is slow and has a file mapped. Mapped files are read again after each election, and a program gets `SIGBUS` if its node is stopped before they can be. A new message.
**What is left.** Pages are not dropped from a file that is open for writing on that node: the message that does it [can make a seek lose data](paused-node-overwrites-saved-line.md).
**Review.** Run with the save straight after the cut, a private and locked mapping, the descriptors closed, the leader as the node that is cut off, a second cut, and `serve --user`. Each showed the new bytes.
