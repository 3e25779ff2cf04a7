# A pause between a script's commands publishes half its output
Status: fixed

**How it showed.** A tester paused a node under a loop of `{ head; sleep 1; tail; } >file`. Another site had the head alone under the real name until the node was back. 0ec16ca0 does the same.

**Cause.** A close in an open's first second may have been the last, so `leave_unfinished` ends the hold, though the node may return and say otherwise.

**Fix.** A silence leaves such a hold as it is, and only lists its node as silent (`suspend_close`). The bytes keep the name at their site, as a save must, and reach no other.
They are let go when all else of a silent node's is: after five minutes, or at a `hawser wait`. [The journal](../finishing.md#what-no-system-can-do) says why that cannot be put off for ever.

**Test.** `tests/defects/saves/pause-between-commands-publishes-half.sh`, and `closed-file-of-dead-node-still-travels.sh` for the other history. The simulator's `unfinished` tests no longer let a silence log a close.
