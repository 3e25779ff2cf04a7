# Three rules for old disks

A disk from the past looks like a restart. The code that deals with that has bred few bugs lately, so it gets three rules and no rewrite.

## A contradicted node delivers

A node whose history a majority contradicts used to clear its rows at once. It may have had the only copy of confirmed saves (K18, and most of K15).

It now stops Raft, applies the rest of its log, and waits (`stand_aside` in `sitelog/src/supervisor.rs`). `wan/src/links/contradicted.rs` delivers as superseded nodes do, and only then lets it drop its rows.
It has no majority to seal drafts with, so it runs a cold start and the sealing on changes that stay in memory, under a new origin. If a draft that the receiver needs is left, it keeps everything.

| Option | Why not |
|---|---|
| Make it a site of one, and supersede that, as for a disk from when the site had one node | It would serve its old tree for a moment, and need a new join. Today it catches up by itself |
| Copy the rows aside, and drop them at once | The saves would wait for an administrator, and the store would reclaim their bytes |
| Seal in the real rows | A recovery may yet choose this node, whose rows would then differ from its kin's |

**A wrong guess.** We took the site's view for the node's rows. It is empty until the first commit after a start. A node with no entry left to apply saw nothing to deliver, and dropped all within 6 ms.
`outvoted-node-drops-only-copy` showed that. The node now makes an empty commit first.

**What is left.**

- A node that crashed with entries which it had not applied durably is no rival, and Raft overwrites them. Nothing tells it whether they had been confirmed. That is the rest of K15.
  Delivering every overwritten entry would end it, but would also bring back unconfirmed changes after each ordinary blackout. So this part is open, and not inherent.
  It could be narrowed: only a start on trust, without this node, can overwrite what was confirmed. Such a start would log whom it left out, and a node that is named there would apply its
  whole log before Raft truncates it, and so become a rival. That is not built. It needs the next item mended first, or each such blackout could leave a node waiting for an administrator.
- A database that was in use stays in a draft until a file system has cleared up after it. Such a node keeps everything and waits for `recover` or `reset`, where it used to catch up.
  That is from reading. Sealing the database and its log as they are would let that log meet another version of the database.

## A later start fences an earlier one

A copy of a node's disk that starts while the original is out of reach cannot be told from a move. When both then ran, the site sent to each in turn, and each took the other's batches for an earlier run's.

The site log had the number already: a run's first batch has a serial above all earlier ones, and the state names the run that had the last turn. So nothing new is stored (`sitelog/src/fence.rs`).
A probe says that its sender was the latest start at the point which it has applied. A receiver that has applied more of the same history, and finds another run there, answers with an order to stop.
Without a report the earlier run has no ticket to campaign with, and its address is not taken up again. A run that applies a later one's batch stops by itself.

| Option | Why not |
|---|---|
| Put the number in each batch's tag | The leader refuses those batches already. It would be stored, and so wait for the fleet's level |
| Compare bare numbers | After a whole site is restored they are used again, and a node from the abandoned history would stop a sound one |
| Fence the later start, which is more likely a trial | It has been admitted and has confirmed saves. The earlier one may be dead |
| Only stop | systemd starts the node again, which would fence the copy, and so on in turn. So it notes the copy's address, and does not start while that answers |

It ends the README's line on such copies (`copy-of-cut-off-node-runs-beside-it`). A site's only voter is never fenced, since two of those have two histories. Between its return and its first probe, about 100 ms,
the earlier run can still call a neighbour, though no batch of its takes effect. Neighbours that run 0.2.1 give no such order.

## A repeat follows its original

A restored site that cannot wait seals a new file again, under a new id. If the original had been renamed, the file stayed under both names.

| Option | Verdict |
|---|---|
| Keep the id across the cold start | An object's id is its first version's, and the two first versions may have different bytes. So the repeat needs an operation that makes a fork of an object which may not exist yet. A move goes by the version that it names, so the original's rename would still leave that fork behind. It needs new rules for moves and deletes too. Not built |
| Delete the repeat | Somebody who saw both names may have deleted the other, and then neither is left |
| **Move it to the original's place** (taken) | Ordinary operations, at any level. Equal bytes show as one file, and others as a listed conflict. At worst the file outlives a delete, under the name that was deleted |

It ends `restored-site-repeats-renamed-file`. [A file that was renamed and then deleted](bugs/restored-site-repeats-file-renamed-and-deleted.md) was thought to need the first option. It needed only the second, and a delete that says whether its author saw both.

## Smaller changes

- `site rescue` names every unsent delete, move and change to a directory's attributes, and its archive has those directories (part of K11). It reads the entries, after sealing drafts in memory. Saves that a retired site confirms before it hears still need that rescue.
- A delivery heeds the pauses and caps that the receiver knows of. The sender's own are stale, and it could never hear of their end. Budgets and `--wait` are not heeded: the ledgers are at two gateways that see nothing of a delivery,
  and bytes go before their entries, so one file that waits would hold up all. Refusing any link that has a budget would strand most vessels' saves.

- While a site rejoins, a file's state is `unknown`. A handover still leaves deleted files' bytes to a later `wait --committed`, so a file that is revived meanwhile waits for them.
  That has the same root and the same mend as [a full primary's](bugs/simulated-commit-is-taken-back-on-full-primary.md).

## What no system can do

The brief demands that a save is done once it is on the local disk, that only a full disk refuses one, and that reads are served locally, through three weeks without a link.

**K10: a bad disk at a site of one node.** A vessel is cut off, and a save returns, as it must. All that depends on its bytes is now on that one disk. Let the disk lose everything. The rest of the fleet has the same bits
whether the save said "north" or "south", so it cannot produce the right one in both cases. More copies on the same disk would outlive a bad sector, but no number of them outlives the disk. A site of three nodes is the cure.

**K9: the primary loses all its disks.** An office saves at the primary while every link is down. The primary fixes the order, so the save has its final place and is `committed`. Then its disks are lost, and the argument for K10 applies.
No system keeps that save. One could only withhold the word until a second site has the bytes, which is another meaning than the brief's, where one designated site commits.

**K43 and K147: old answers after a restore.** In one history a site stops on Monday, and starts again cut off. In another it runs on, saves x on Tuesday, is put back to Monday's disks, and starts cut off.
It has the same bits and hears the same silence. In the first it must serve reads and saves, so it does in the second, without x. The same holds for a majority's old disks that cannot hear the later nodes,
where the first history is that of a site which never had those. This covers only the time until it hears another site or node. From then on it could make reads wait for its own saves, and does not: that part of K147 is open.

**K11: a retired site confirms saves until it hears.** A vessel that is cut off has the same bits whether or not the office has retired it. If it has not, it may refuse no save. So it confirms them in both cases.
They stay on its disks, and `site rescue` gets them out. That they do not return by themselves is a choice, since a site may be retired because it was stolen.

**K15: old reads with `trust-disks on`.** [The blackout's argument](blackout.md#why-no-rule-can-do-that): two nodes start from the same bits whether or not one disk was put back, and the option tells them to carry on.
So they answer without the save until the third node is back. Losing the save after that is not forced, as [above](#a-contradicted-node-delivers).

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### Disks

Nothing is lost as long as **a majority of the nodes is whole**, whatever restarts meanwhile. A node whose disk was emptied or put back from a copy
is whole again once it is a `follower` or the `leader`. It stays `catching-up` while it lacks a file, or an old version that was saved at this site, which only a node that is down may have. One with damaged files is, once it has restarted and `hawser verify` has passed. After that the next may fail.

| What happened | What to do |
|---|---|
| One node's disk is an old copy | Nothing. It catches up. Here and below, a site that [trusts its disks](../docs/site.md#a-power-cut-that-kills-a-server) needs `hawser node restored` first. |
| One node's disk is from before the whole site was restored | Nothing, if the others are a majority and it was their member in that backup: it [delivers what only it has](../docs/runbooks/old-disk.md#a-node-that-the-site-has-gone-on-without), and catches up. Otherwise the nodes log that their histories differ. Run `hawser recover` on the one to keep, or `hawser reset` on the other. |
| One node's files are damaged | Nothing, as a rule: it refills itself from the others, and keeps the old log in `log/damaged`. Damaged metadata stays until a neighbour has sent its own. If it will not start, follow its message, or erase it and join again. |
| One node's disk is full | The others carry on. The node resumes by itself once there is room, which deleting files on another node makes too. |
| A majority's disks are empty, or their logs damaged | The site waits. Run [`hawser recover`](../docs/runbooks/calls-wait.md#recovery). It keeps what the best survivor has, and what had reached another site. |
| A majority's disks are old copies | Start all nodes together. The site carries on from the longest log, and keeps the same. |
| The same, from before the other nodes joined, and they have started without those | They serve the old tree. The others keep all they have, wait, and log that their histories differ. Run `hawser recover` on one of those. The old disks are then [superseded](../docs/runbooks/read-only.md), and deliver what was saved on them. |
| The only node's log is damaged | Nothing, if it can mend it: it keeps a second copy of at least the newest 2 MB, and elsewhere mends a few bits in one place. Nor if the damaged entries had been applied, as nearly all have: it starts, and keeps the old log in `log/damaged`. Otherwise it refuses to start, and loses nothing more. After `hawser reset --log` it starts with all that was saved before the damage. |
| Every disk is restored from a backup | Start all nodes. Whatever had reached another site comes back from there; a later save of which only word had left is [missing](../docs/runbooks/damage.md#missing-versions), and one of which nothing had left is lost with the disks. Changes that were [under way at the backup](../docs/runbooks/old-disk.md#changes-that-a-backup-has-caught) are not made again. |
| The same, from before a recovery, a rebuild or a reset, or from when the site had one node, if it has had more since | The site is [superseded](../docs/runbooks/read-only.md) until you run `hawser recover`. |
| The same, at the primary | The same. It commits by itself until it reaches another site, and then [puts its earlier commits back in front](../docs/fleet.md#rejoining), unless the fleet has by then done more on top of the backup than was forgotten. |

A copy of a disk from when the site had **one** node believes that it is still alone. If the others are running, it hears
them and catches up, for which a node listens for 2.5 s at each start that finds no neighbour running. Where it cannot, it serves the old tree by itself, until it reaches
another site or meets its neighbours. It is then [superseded](../docs/runbooks/read-only.md), and delivers what was saved on it meanwhile. If it has met its neighbours,
it also unmounts the tree at once, and stops when the delivery is done. Move its data directory aside then, and join again.

Use [`hawser backup`](../docs/backups.md). With any other tool, back up from a snapshot of the disk, or a node that is stopped. A copy that is made file by file while the node runs may name saves whose bytes it lacks. The site looks for
such saves. They are fetched from other sites, or are [missing](../docs/runbooks/damage.md#missing-versions). Restore into an empty directory: the node then notices that it is a copy, and `hawser wait` waits for that search.

### A node that the site has gone on without

When a majority has carried on from a backup, a node with a later disk may have the only copy of some work. It first delivers that, with the old versions, to its neighbours or to
any other site. The work meets the site's as a returning vessel's does. Only then does the node drop its metadata and catch up. Calls on its mount wait meanwhile.

### Changes that a backup has caught

A backup of a busy site has files that were open, and changes of the last 2 s that had not been sent yet. A site cannot tell a restore from a crash. So whenever
all its nodes have been down, it shows such changes but holds them back until it has reached another site. If it learns there that it had sent them already, it drops them,
once the files that took their place have arrived. Otherwise it sends them now. For an open file, it can learn that only if every file that was open at the backup was closed later.

If a program saves, renames or deletes such a file before then, the same is done to the version that comes back, and the two may show side by side for a moment.
Superseded nodes ask the site to which they deliver.

It sends a change a second time if it cannot wait or does not find out:

- A program changes that file before then, and what was caught is no save, or the file's rights or directory have changed, or its earlier version has been forgotten.
- Somebody exports a bundle, or runs `hawser restore` or `hawser history` on it.
- After the backup it had started again or changed its leader five times, working in between, before it sent the change.
- Its nodes have been superseded, and the receiver has waited 15 s for the bytes of another save of that site's. Or a save needs the room of what was deleted or replaced.
- The first sites that it reaches have not heard of the change, or it is the primary and reaches none within 6 s.
- Any save in the fleet has been lost since the backup, or seems to be, so that the backup may have the newest bytes that are left. [Since 0.4.0](bugs/unrelated-loss-repeats-caught-saves.md) most losses of other files do not count.

The change then meets the first as another site's would. If the file was changed again, there may be one conflict copy, or a record, and a file may be back although it was deleted since.
The site takes all that back once it has heard of the first, and has the newer bytes. A site that still lacks those may show a new file in neither version until they come. These stay:

- A repeat that anybody has changed or kept, or any at all if a save has been lost.
- A new file that has since been renamed. It follows to the new name, as a conflict copy if the bytes differ. It stays where it is if somebody who saw both has deleted the file since, or its older bytes would come within more people's reach.
- A backup that a program was just making.
- The rename of a file that has since been saved, or moved on to another directory.
