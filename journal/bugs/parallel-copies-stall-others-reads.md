# Many large copies at once stall other users' reads
Status: open

**How it showed.** One user wrote 32 files of 32 MiB at once. Another user's reads of a small file on that node, which need no round and no disk, stood still for up to a second. A tester found it at 0ec16ca0. Nothing is lost, and no answer is wrong.
**Cause.** By reading: `Calls::run` polls a write on the thread that took the request. Once the node's 256 MiB of staging are used up, `Stage::write` blocks that thread. The mount has one such thread for each processor, and 16 at most.
**Remedy, not tried.** Let a write that must wait for memory do so off the request threads, in turn by user.
**Test.** `tools/bench/stalls/parallel-copies-stall-others-reads.sh`. It judges speed, so it needs a quiet machine and is not in `make test`. It [shows only now and then](../voyage.md#the-standard-catch-up-and-the-import).
