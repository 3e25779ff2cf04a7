# Two nodes can hold the lock on one directory
Status: fixed

**How it showed.** `flock DIRECTORY` succeeded on two nodes at once.
**Cause.** Linux gives a FUSE directory no lock operations (`fuse_dir_operations` in `fs/fuse/dir.c`), so it grants the lock itself and sends the node nothing.
**Fix.** For shells and `flock`, [permits and stand-ins](../excluding-nodes.md#locks-on-directories). We had thought that none was possible.
**Experiments**, on Linux 7.3. With the node paused, `flock` and `fcntl` locks on an open directory were granted at once, so it has no say. A `fanotify` listener for reads, opens,
closes and changes of that directory got no event from `flock`, so the gate has none either.
Outside FUSE, a security module is asked before each lock. One in BPF could refuse all locks on the mount's directories, but not make them wait for another node. It needs a kernel that has that switched on, and was not tried.
**Test.** `tests/defects/admitted/directory-lock-holds-on-one-node.sh` failed before, and passes.
**Cost.** Two rounds for such an open, and up to 0.6 s if another node has the lock. [Other programs](programs-directory-lock-holds-on-one-node.md) are not helped.
