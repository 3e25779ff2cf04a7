# Many large copies at once stall other users' reads
Status: open

**How it showed.** One user wrote 32 files of 32 MiB at once. Another user's reads of a small file on that node, which need no round and no disk, stood still for up to a second. A tester found it at 0ec16ca0. Nothing is lost, and no answer is wrong.
**Cause.** By reading: `Calls::run` polls a write on the thread that took the request. Once the node's 256 MiB of staging are used up, `Stage::write` blocks that thread. The mount has one such thread for each processor, and 16 at most.
**Tried.** A write or a save that may have to wait for the store now leaves the request thread first. With three nodes on two crowded cores the longest read went from 4.5 and 4.1 s to 1.8 and 1.7 s. The control took 0.6 s there,
so the script cannot hold on that machine, and it has not been run on a quiet one. Writes do not take turns by user. `stage::tests::only_a_write_that_was_said_to_may_wait_for_the_store` checks that such writes are foreseen.
**Test.** `tools/bench/stalls/parallel-copies-stall-others-reads.sh`. It judges speed, so it needs a quiet machine and is not in `make test`. It [shows only now and then](../voyage.md#the-standard-catch-up-and-the-import).
