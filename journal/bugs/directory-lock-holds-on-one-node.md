# Two nodes can hold the lock on one directory
Status: tried and failed

**How it showed.** `flock DIRECTORY` succeeded on two nodes at once.
**Cause.** Linux gives a FUSE directory no lock operations (`fuse_dir_operations` in `fs/fuse/dir.c`), so it grants the lock itself and sends the node nothing.
**Fix.** None is possible in a FUSE file system: the node can neither grant the lock nor refuse it. It hears only of the `opendir`, which is the same as a listing's. Reading `/proc/locks` would tell it only after both had the lock.
**Test.** `tests/defects/admitted/directory-lock-holds-on-one-node.sh`, which is expected to fail.
**Cost.** Lock a file.
