# One user's lease stopped every read on a node
Status: fixed

**How it showed.** In an independent review of [paused-node-sends-old-version](paused-node-sends-old-version.md), whose fix brought it.
**Cause.** The kernel opens each file that is read for the gate, and that open waits for up to 45 s until a write lease is given up. The gate took all reads on one thread.
**Fix.** Each read is taken and answered by a thread of its own, and one is always left waiting for the next.
**Test.** `tests/defects/nodes/one-lease-stops-all-reads.sh` failed before and passes now.
**Cost.** A thread for each read that is waiting, up to 1,024. Beyond that, further reads wait too. The holder's own read still breaks its lease, and waits for that: `fanotify` can only open the file or fail the read.
**Review.** Run with 100 threads that read under the lease: another user was not held up. With 1,100 he was: [many-leased-reads-stop-all-reads](many-leased-reads-stop-all-reads.md).
