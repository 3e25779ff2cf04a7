# Losing a node: what the others feel

Two targets: with any one node of three killed, paused or cut off at peak load, no call on the others takes over 2 s; and
rebuilding an empty node keeps their save p99 within twice that of a quiet site.

    target/release/hawser-bench failover --seconds 3 --files 10000

Peak load is 24 clients, eight on each node, that save 4 KiB with `fsync` and read it back without a pause. A save is timed
from open to close, and the victim's return is part of each phase. For the rebuild, 16 clients with 20 ms of thinking work
on two nodes while the third copies 10,000 small files and 400 MB. All three nodes share one machine and one disk.

## Figures

Six runs at 9ff2de9, on an otherwise idle machine of 32 cores.

| Fault | Worst call in each run |
|---|---|
| Leader killed | 1.13 to 1.21 s |
| Leader paused | 1.22 to 1.31 s |
| Leader cut off | 1.15 to 1.30 s |
| Follower, any of the three | 0.31 to 0.32 s |

That is an election of up to 1 s, and then the dead node's read lease of 0.3 s. On the shared machine, at a load of about
140, the worst of 18 faults was 1.33 s. Before there were leases it was 0.92 s, in one run.

| Run | Save p99, quiet | Rebuilding | Afterwards | Ratio |
|---|---|---|---|---|
| 1 | 12.8 ms | 16.7 ms | 11.9 ms | 1.30 |
| 2 | 17.6 | 18.9 | 11.5 | 1.07 |
| 3 | 19.2 | 18.8 | 12.3 | 0.97 |
| 4 | 11.4 | 19.8 | 10.8 | 1.74 |
| 5 | 13.2 | 36.4 | 11.2 | **2.76** |
| 6 | 13.2 | 17.5 | 10.0 | 1.32 |

The rebuild took 13 to 15 s. The target is met in five runs of six, and not by much: the quiet p99 is noisy, and against
the steadier figure from afterwards the five are 1.4 to 1.8. The median save goes from about 6 ms to about 10 ms. On the
shared machine, ten runs gave ratios from 0.53 to 2.11, two of them over 2; they say little.

We did not find out whether the cost is the shared disk, the shared processors, or writers waiting for the new node's
lease. Giving a node no lease until it votes is the first thing to try.

One more run at fe75f04, with the QUIC links, gave a worst call of 1.28 s and a rebuild ratio of 1.58.

In a test of the log alone, a node joined from a snapshot of 2 GB in 14.6 s while writes went on, with no election.

## What the fault tests found

- **A new file lost its name.** A node was cut off between creating a file and closing it. After 10 s the site gave the
  node up and dropped the unsaved file; the close then succeeded, into `Recovered/`. The first save now makes the file
  again where it was created. Short faults never showed this: it took a test that waits until the node is given up.
- **"Follower" came too early** (found by reading). A node restarted from an old or damaged disk was shown as a follower
  once its log had caught up, while its files were still missing. An administrator going from node to node could have
  removed the last copy. It now shows as catching up until it has swept the tree.
- **A deadlock in the site log**, found by the checker. One expression borrowed a watch twice, and the applier came to
  write in between. Six hundred rounds of the log's own random test had missed it; a test that
  races the two on purpose does not. One more run of this benchmark, on a build from before the fix, hung during the
  rebuild; its logs were not kept, so that this was the cause is only likely.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### Running a site's nodes

Two nodes need both to be up, and four are no safer than three. Pass through those sizes, but do not stay there.

One node *leads*: it works out the site's changes and talks to other sites. When it dies, is frozen or is cut off, the
others elect another in about a second. Calls wait meanwhile, and each takes effect once.

A leader also gives way to a node that can do its work better, and logs why:

| The leader | Hands over after about |
|---|---|
| Has a disk that is full or fails, or that hangs while a majority's do not | At once. A hang takes 5 s, or 15 s if only the syncs of file bytes hang |
| Is cut off from a node that another can reach, and gets through by no relay | 6 s |
| Reaches fewer sites than a neighbour, or not the primary | 20 s. Up to a few minutes, if that site had long been away |

Disks that are all slow make calls and elections slow, and change no leader. Nor does being offline.

Two nodes that lose the path between them go through a third after about 4 s, and log that. Calls on one of them may wait meanwhile.

**Without a majority, calls wait**, as on a hard NFS mount. They do not fail and are not answered from old state. A
signal interrupts them.

### Removing and replacing

The node may be running or dead. The command waits until a majority of the rest holds every file, and shows how far they are. If only one
node will be left, that first reads all that it stores. Hawser refuses if the rest would have no majority, or too few of them have room for the files; and
for a node that is running, if they have no room for the history. They also check their metadata first, and one whose own are damaged must be restarted.
A running node saves its open files last, and takes no more writes. If it cannot save them, it takes `--lose-files`. Without that, the command also waits while only other nodes can reach it.
A node that is down is not waited for, but it takes `--lose-files` if none of the others has a sound copy of some file, as
after a recovery, or of some old version that was saved at this site. One that a full disk here [may have given up](../docs/content.md#what-a-full-disk-keeps) does not count. A removed node stops, and can never
come back with that data directory. Erase it: it holds the site's keys. If it is out of your hands, [revoke them](../docs/runbooks/stolen-node.md).

To replace a healthy node, add the new one first. To replace a disk, join again with an empty directory at the same
address; the old member is dropped when the new one has caught up. That works even while the site is waiting for that very node, except in a site of two: there, [recover](../docs/runbooks/calls-wait.md#recovery) first. A token
from a site without a majority is good only at the node that issued it, until that restarts.
