# A blackout at sea: restarting without one node

## The problem

By [the restart rule](restart-rule.md), a site that has lost power waits for all of its nodes. A power cut is also when servers die. So one dead server of three stops a
vessel's crew until somebody runs `hawser recover`, although the other two have every save. We wanted them to carry on by themselves, and to stay safe against an old disk.

## Why no rule can do that

The nodes are A, B and C. Suppose some rule lets B and C carry on in this story:

1. The power fails. B and C start, and A does not.

The same rule lets A and C carry on without B. So this can happen too:

2. The power fails, as before. Somebody takes a snapshot of C's disk, as a careful person might. A and C start, B does not, and the crew saves x. The power fails again. C is put back from
   the snapshot, B has been mended, and A is slow to boot.

In both stories B and C start from the same bits, and hear nothing from A. So they carry on in the second, without x: a read is stale at once, and x is lost when A gives way to their history.
Yet only one disk was put back, which P1, P8 and P27 allow. Nothing in this depends on what the nodes write down, or on how they talk. B was off, so it was told nothing. All that C wrote after the snapshot is gone.
Only A knows, and waiting for A is today's rule.

So the evidence must lie outside every disk, and outside whatever a snapshot takes with the disk. These are the candidates.

| Evidence | Why it is not enough |
|---|---|
| The inode number, birth time or change time of a file | It catches a restore into an empty directory. LVM, ZFS, `dd` and a hypervisor keep all three. |
| A mark of a clean stop, the boot id, a count of starts | A snapshot of a running machine looks like a power cut, and one that is taken after a power cut is one. |
| The drive's serial number, power-on hours or bytes written | A snapshot goes back on the same drive. Its counters run on by an unknown amount between our last note and the cut. A virtual disk has none. |
| A counter in the TPM, or an EFI variable | Sound on bare metal, if it is raised at each start and before each commit that leaves a node out. A virtual machine's are in its snapshot, and a guest cannot prove that it is none. Many servers have no TPM, and we have none to test on. |
| The hypervisor's generation id | Some change it at a restore, and some do not. It misses a snapshot of the storage alone. An unchanged id proves nothing. |
| The clock: how long was the site off? | Story 2 fits into any outage of a minute. And no clock is trusted for safety. |
| The others remember how far each node had got, with a tick each second | It catches a copy that is older than the last that B heard of C. The copy in story 2 is not. |
| The leader is among the survivors | B can be the leader in story 1, and never learn that A and C went on. |
| Commit only when all three have the entry, or have heard that one is left out | A dead node hears nothing, so the site would stop for any one fault. That breaks P12. |
| Ask another site, or a witness | A vessel has no link. A witness aboard is a fourth machine that the same blackout can kill. |
| With five nodes, four survivors | Sound against one old disk. But five are promised to outlast two, and two old disks with the slow node are a majority that can have had x alone. |

The ticks tempted us most, since the copies that they miss seem to lie within one second. But a node that is off writes no ticks, so that second lasts for as long as the power is out, which is just when
people copy disks. They would turn a wait into a rare, silent loss. None of these was built: each fails on paper.

## What was chosen

The missing fact has to come from a person. `hawser node trust-disks on` promises that no disk is put back unannounced, and `hawser node restored` is the announcement. Without the promise nothing changes.

The promise is a row, so it reaches nodes that are down or join later. Each node turns it into a mark beside its log (`sitelog/src/trust.rs`), with one meaning: *this disk has all that this node
ever acknowledged*. For such a node a restart is only a pause, which Raft allows. So there is a third way in: the node is marked, and with it a majority is.

- The mark is made only after the node has caught up. The announcement removes it, and so does a start from files that are seen to be a copy. A damaged log does not count until it is refilled.
- **A promise about backups was not enough.** The restart rule had also been covering two other ways to forget. A file's creation is acknowledged without a sync, and a last sector that reads as zeros looks like a torn write.
  With the first, the dead node could come back having applied entries whose places had been given to others. So a marked node syncs every entry, and mirrors its log as a site's only node does.
- A node's own mark would be enough for safety. Asking for a majority's keeps a snapshot that has the mark from counting once the others have heard that the promise is off.
- It first waits 5 s for the rest. If they answer, an old disk is caught as before, announced or not.
- The start is still *cold*, since a whole site that is restored and not announced must not reuse names or repeat its drafts.

An option of `hawser serve` would have been less code. But each new server would need it, and forgetting it would show only in the next blackout.

## How it was checked

`crates/sitelog/tests/group/trust.rs` has both stories, for three nodes and five, with disks that are announced, damaged, or have lost their last sectors. On real fleets, with power cuts that drop unsynced writes:

- `recovery/blackout-with-dead-server-strands-crew.sh`: two nodes of three served 6 and 7 s after they were started, with every save.
- `recovery/old-disk-votes-at-trusting-site.sh`: a copied disk, an announced one, and a promise that was taken back each make the site wait.
- The audit's `--blackouts`: seeds 5 and 13 held, with 87,000 calls, ten blackouts that each left a node dead, and 31 old, empty or damaged disks between them.

The second sync, for the median save of 16 KB on three nodes that share one loaded disk, off and on in turn: 10.5 and 14.9 ms, 10.1 and 17.4 ms, 7.5 and 7.8 ms.
