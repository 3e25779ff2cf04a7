# A named pipe on a bundle's disk blocked all bundles until a restart
Status: fixed

**How it showed.** `apply` hung, and every later one was told that the node was busy.

**Cause.** Whatever had a part's name was opened, on a thread that held the lock.

**Fix.** Only regular files are parts. They are opened without blocking, and without following a link.

**Test.** `tests/defects/fleet/bundle-with-pipe-blocks-all-bundles.sh` failed before and passes now.

**Cost.** A symbolic link to a part is refused.
**Review.** Run with a link to a pipe, a device and a directory as parts, a pipe in place of the disk, `verify`, and an export to a disk with pipes on it. Nothing hung.
