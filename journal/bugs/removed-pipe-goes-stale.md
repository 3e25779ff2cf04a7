# `fstat` of a named pipe that had been removed failed with `ESTALE`
Status: fixed

**How it showed.** A tester of the clients opened a pipe, removed it, and had some thousand other files looked up. The same happened to an `O_PATH` descriptor, and to a working directory.
**Cause.** The kernel opens none of those through the node, which kept an inode without a name only among the last 4,096 lookups.
**Fix.** The node counts the kernel's lookups of every inode. One that leaves the tree is kept until the kernel forgets it (`fs/src/nameless.rs`).
**Test.** `tests/defects/saves/removed-pipe-goes-stale.sh` failed before, and passes now.
**Cost.** Some tens of bytes for each inode in the kernel's cache. One that goes while its node is so far behind that it is sent all rows is not kept.
**Review.** By a tester, of the fix as it then was: Pipes and O_PATH descriptors that another node or site had removed or replaced still answered fstat after 4,500 new names.
**Review.** By a tester, of the fix as it then was: As strict as the original, by reading. Only the limit on making the 8,500 directories went from 100 to 600 s; that is setup, whose expiry was "could not be tried", and the count and the final fstat are the same.
