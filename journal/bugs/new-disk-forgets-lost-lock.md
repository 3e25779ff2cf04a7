# After its node's disk was replaced, a program that had lost its lock could save
Status: fixed

**How it showed.** An independent review of [restart-forgets-lost-lock](restart-forgets-lost-lock.md) brought the holder's node back with an empty disk. The holder overwrote the line of the lock's next holder, with no error.
**Cause.** The site remembers released locks by node, and a machine that joins again is a new node.
**Fix.** A node that starts also looks for the holders of the locks of each node that has left the site, or that has its own address, whether those have been released yet or not (`Site::locks_lost_earlier`).
**Test.** `tests/defects/locks/new-disk-forgets-lost-lock.sh` failed before and passes now.
**Cost.** A node cannot tell which of the nodes that have left was on its machine. So after a restart it may also stop a program that merely has a file open on the old mount which such a node had locked, until that closes it.
**Review.** Run with an `fcntl` lock and a shared `flock`, after a new disk, a restart on top of that, and a second new disk. Both holders stayed stopped, and a program that only had the
`fcntl` lock's file open could save. Joining again under another address was not run.
