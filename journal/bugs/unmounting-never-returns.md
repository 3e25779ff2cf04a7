# `umount` of a running node's tree never returned
Status: fixed

**How it showed.** A tester unmounted a healthy node's `fuseblk` mount. The command hung, and the node ran on. A node that was started as root also spent 5 s of each stop in that wait. No release had it.
**Cause.** Only for `fuseblk` does the kernel send `DESTROY`, and wait for the answer. `fuser` gives that once no thread is inside a request, and the crew's spare threads stand by inside their last one.
**Fix.** Threads that stand by go back to the queue once it has been idle for 50 ms.
**Test.** `tests/defects/kernel/unmounting-never-returns.sh` failed before and passes now.
**Cost.** An unmount takes 50 ms more. After a rest, each thread takes one request before it stands by again. The effect on speed was not measured.
