# File locks across a site's nodes

Locks go through the site log, like any change. A table in the leader's memory would spare a disk round, but every election would
then need a grace period in which nodes reclaim their locks, as NFS has. We did not measure that option.

**The log only swaps.** An owner lives on one node, so that node works out the ranges that the owner should hold, and the log
replaces the old set if nothing is in the way. Unlocking, and undoing a lock whose caller was interrupted, are the same order.
Undoing with a plain unlock would have been wrong: an interrupted upgrade must leave the shared lock that was there before.

**Waiters were not in the log at first.** Each watched its own node's rows, and tried again when the way looked clear. So cancelling needed
no message, and a dead node left no queue. But every unlock brought an order from every waiter, and whoever was nearest won. They now [have a queue](#the-queue). Deadlocks are not detected.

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

## The queue

A refused order leaves its waiter in a row for that file. Each node reads the row once for all its waiters, and wakes only those whose turn it is (`locks/queue.rs`). So a turn costs three orders, however
many wait: join, take and unlock. Below, processes on three nodes raise a counter under an exclusive lock for 8 s. One run each, on four cores of a loaded machine, lightly optimised. Every count was exact.

| Processes | `flock`, turns a second | Longest wait | Turns each | `fcntl`, turns a second | Longest wait |
|---|---|---|---|---|---|
| 3 | 39 → 39 | 0.28 → 0.12 s | 94 to 128 → 105 to 106 | 38 → 46 | 0.35 → 0.12 s |
| 30 | 30 → 41 | 4.5 → 0.94 s | 3 to 16 → 11 to 12 | 28 → 46 | 5.0 → 0.80 s |
| 300 | 13 → 40 | 28 → 8.1 s | 1 to 3 → 1 to 2 | 14 → 49 | 27 → 6.9 s |

The longest wait is now one round of the queue. These were weighed, and not built:

| Option | Why not |
|---|---|
| Strict order, so that a reader waits behind a waiting writer | A script that holds a shared lock and starts another that takes one would deadlock. On Linux it does not. |
| The unlock grants the next waiter's lock | It saves a round. But a node would then hold locks that it has not heard of, and a dead waiter would hold one for 10 s. |
| A row for each waiter | Each scan would step over the tombstones of all earlier waiters. One row is rewritten whole instead, hence the limit of 1,024. |
| A queue in each node alone | Three nodes would still race, and the leader would win. |

Nothing relies on the queue for exclusion, or for progress: a node that does not take its turn in 2 s is struck from it by the next waiter's node.
