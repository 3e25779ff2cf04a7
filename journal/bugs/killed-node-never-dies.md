# A node that was killed never finished dying, and its mount hung
Status: fixed

**How it showed.** Seed 1 of `fleets::short_seeds_keep_every_promise` kills a node just as it resumes from a pause. In one run the process was still there 20 s later, and
ended only when the lab aborted its mount. That run kept no stack, so the cause is inferred from the script below, which shows the same.

**Cause.** A thread was having the kernel drop a file's pages, which waits for the reads in progress, and no signal ends that wait. The thread kept `/dev/fuse`
open, so the kernel did not fail the reads that nobody would answer. [staging.md](../staging.md#a-node-that-could-not-die) had this as a risk.

**Fix.** Each mount has a watchdog: a `/bin/sh` that the kernel signals when the node begins to end, and that then aborts the connection (`fs/src/fuse/watchdog.rs`).

**Test.** `tests/defects/nodes/killed-node-never-dies.sh` failed before, and passes now. In both runs it had caught a thread in that wait.

**Cost.** One more process. A node that is not root needs `/sys/fs/fuse/connections` to be mounted, as systemd has it, and logs it if it has no watchdog.
**Review.** An independent review read the change and found no fault. It ran no variants.
