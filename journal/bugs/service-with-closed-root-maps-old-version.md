# Where the tree's root was closed to the node's user, a mapping missed another node's save
Status: fixed

**How it showed.** A tester of the clients ran a node as the package does, after `chmod 750` on the root. Half of the reads of a mapping showed the old bytes after a save had returned, and what had been added gave `SIGBUS`.
**Cause.** A refresh looks the file up through the mount's root (`fs/src/fuse/cache.rs`). Where that was refused, the pages were dropped without anybody waiting for it, and the kernel kept the old size.
**Fix.** The gate, which stays root, then makes the lookup. It does so only under a name that is too long for a real file, and says only whether the file has the expected time.
**Test.** `tests/defects/nodes/service-with-closed-root-maps-old-version.sh` failed before, and passes now.
**Cost.** The gate has one more kind of request. A node that was never root, and has closed the root to its own user, has no such help.
**Review.** By a tester, of the fix as it then was: Four shared and private mappings on a service node under a root of mode 700 saw all of 240 saves that grew, shrank and renamed their files.
