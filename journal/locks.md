# File locks across a site's nodes

Locks go through the site log, like any change. A table in the leader's memory would spare a disk round, but every election would
then need a grace period in which nodes reclaim their locks, as NFS has. We did not measure that option.

**The log only swaps.** An owner lives on one node, so that node works out the ranges that the owner should hold, and the log
replaces the old set if nothing is in the way. Unlocking, and undoing a lock whose caller was interrupted, are the same order.
Undoing with a plain unlock would have been wrong: an interrupted upgrade must leave the shared lock that was there before.

**Waiters are not in the log.** A waiter watches its own node's rows, and tries again when the way looks clear. So cancelling needs
no message, and a dead node leaves no queue. The price is that waiters are in no order, and deadlocks are not detected.

**A silent node loses its locks after about 10 s**, and a restarted one at once. So does one that answers but cannot apply the log,
as on a disk that is kept full: at first it counted as present, and kept its locks and drafts for ever. The leader counts missed roll calls instead of
reading a clock, or it would find everyone dead after its own pause. Its verdict names its era, so one that was queued on a leader
that had been cut off is void.

**A node that was only paused must not then write as if it had the lock.** The program [is stopped](#a-lost-lock-stops-a-program),
and gets `EIO`. This is the one case in which a save is
refused with room on the disk. The alternatives were to hold a dead node's locks for ever, or to let SQLite corrupt a database.
Taking further locks does not clear the fault, since the program still trusts what it read under the first.

## Every node counts

A lock's holder died, the leadership then changed twice for a full disk, and each new leader began its ten seconds afresh: waiters waited 17 s (seed 9204).
Followers now count missed roll calls too, for a node that has also lost its lease, and a node that has been removed is given up in a second.

## A lost lock stops a program

Fencing the locked file was both too little and too much: the holder of a lock file overwrote other files, and a viewer's lost lock failed the owner's saves.
Now the node knows who made each change (`fs/src/lost_locks.rs`).

- **Who is stopped.** The process that took the lock, for `flock` also the one that opened the descriptor and any that has inherited it, and all their
  descendants, since `flock FILE COMMAND` does its work in a child. Processes that are hidden from the node go by their user.
- **No race.** The site counts each node's losses. Every call of a program carries the count that its node knew when it let the call pass, and the log refuses it
  if the count has grown. The node then looks again, and sends an innocent program's call once more.
- **Staged writes** remember their programs, and are thrown away before anybody opens the file or is granted a lock, and before the lost lock is given up.
- **`O_EXCL`.** Keeping a silent node's unsaved files would show an empty file for as long as the node was dead, and refusing all their saves would fail a `cp` for
  a mere pause. So they are still dropped, and count as a lost lock only from the moment that somebody takes the name.
