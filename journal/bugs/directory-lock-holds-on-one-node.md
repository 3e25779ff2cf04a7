# Two nodes can hold the lock on one directory
Status: tried and failed

**How it showed.** `flock DIRECTORY` succeeded on two nodes at once.
**Cause.** Linux gives a FUSE directory no lock operations (`fuse_dir_operations` in `fs/fuse/dir.c`), so it grants the lock itself and sends the node nothing.
**Fix.** None is possible in a FUSE file system: the node can neither grant the lock nor refuse it. It hears only of the `opendir`, which is the same as a listing's. Reading `/proc/locks` would tell it only after both had the lock.
**Experiments**, on Linux 7.3. With the node paused, `flock` and `fcntl` locks on an open directory were granted at once, so it has no say. A `fanotify` listener for reads, opens,
closes and changes of that directory got no event from `flock`, so the gate has none either.
The gate could hold a lock of its own in place of another node's. But once programs on two nodes have the directory open, it would have to do so on one of them before either calls.
That refuses a free lock to `flock -n` whenever somebody is listing the directory elsewhere, and each listing would have to go through the site log. We did not build it.
Outside FUSE, a security module is asked before each lock. One in BPF could refuse all locks on the mount's directories, but not make them wait for another node. It needs a kernel that has that switched on, and was not tried.
**Test.** `tests/defects/admitted/directory-lock-holds-on-one-node.sh`, which is expected to fail.
**Cost.** Lock a file.
