# A node that may not trace its users' programs cut their long appends in two
Status: fixed

**How it showed.** Found by the developers, as a part of [unprivileged-node-misplaces-appends](unprivileged-node-misplaces-appends.md). The kernel sends a call of more than 256 pages or parts in several requests. If the file was saved between two of them, another node's record could get in.
**Cause.** A request does not say that more of its call will follow. Only `/proc` did.
**Fix.** Where the call is hidden, any append of 256 bytes or more counts as unfinished until the kernel shows that no write is under way (`fs/src/appends.rs`). It holds the inode's lock for the whole of a call, so any other request under that lock shows it.
A save that has to wait causes one: the node asks its own mount to remove an attribute that no file has. With `O_DSYNC` each request must be saved at once, so the node keeps the file's right of way until the call has ended.
A save now also looks for that lock after it has read the file, and not before.
**Test.** `tests/defects/saves/unprivileged-node-cuts-appends.sh` failed before, and passes.
**Cost.** Only for hidden calls, at a site of several nodes. A save by another thread takes a call on the node's own mount, and an append with `O_DSYNC` two more rounds of the site log.
If the node dies in such a call, which then has not returned, its first requests stay in the file. If the node's user may not enter the tree's root, it cannot make that call, and saves at once as it did.
**Review.** By a tester, of the fix as it then was: Holds for write() without ptrace, with unlocks, other appenders, O_DSYNC and records of 60 MiB. It does not hold for io_uring (asynchronous-append-is-scrambled, even on a lone node) or under a closed root (closed-root-cuts-hidden-appends); the older build fails both too.
