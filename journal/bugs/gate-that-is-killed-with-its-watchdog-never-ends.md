# A gate that is killed with its node and its watchdog can never end
Status: open

**Found by** a whole run on a fresh clone and a quiet machine, in which no other test failed. `service-cannot-use-low-ports` had printed `ok`, and its namespace did not end in 700 s.
**How it showed.** The story ends while a node is still starting, detaches the mount with `umount -l`, and kills all that is left. One thread of the gate stayed in `fanotify_mark`, waiting for the answer to a `getattr` of the mount.
Earlier, when a runner was killed with its nodes running, two nodes had waited likewise for the `DESTROY` of their own mounts.
**Cause.** From the thread's stack and descriptors. No signal ends the wait for a request that the node has already read. The kernel fails it once nobody has `/dev/fuse` open, but the waiting process has that open itself.
The watchdog aborts the connection for just this reason, and had been killed too. `umount -f` would have done the same.
**Fix.** None in the product. The gate could wait with its requests until it need not hold the device, which was not tried.
For the tests, `scripts/isolate` aborts the connections that are left in a namespace, after the test has given its verdict. That ended the stuck thread. Nobody else has read this change.
**Test.** None. It showed in one of two whole runs.
