# Usage and quotas, at no cost to a save

**Problem.** Nobody could tell who or what took the room, short of `du` over 30 million files, and nothing could limit one user. The executing thread is a site's bottleneck, and was not to pay for either.

| Option | Verdict |
|---|---|
| Sums in rows, changed by each command | Exact, and they outlast a restart. But each save would write a row for its folder and its user, and old stores would need a migration. Not built |
| Scan all objects at each question | No state, but it is the first count below, each time. A quota cannot use it |
| Follow each change beside the executor, by reading the old and the new record | Two more reads for every change of a catch-up, for as long as the sums are kept. Not built |
| **Count by wards of 2,048 serials, and only mark those that change** | Chosen. A commit looks at its keys in `Objects`, and nothing else happens until somebody asks |

## Figures

A release build on seven shared cores, at a load of 250 to 430, with the disk in memory. `hawser-bench size` was to import 30 million files, and times `usage` at its end.
It had 10.5 million after 20 minutes, and was stopped. These are one run each, by hand on that tree, which has 2,400 users. **30 million were not run.**

| | s | Processor, s |
|---|---|---|
| The first count, just after a start | 27.9 | 47, with whatever else the node did meanwhile. That took a core before and after |
| Again | 0.45, 0.16 | 0.4, 0.2 |
| A folder of 250,000 files | 0.11 | 0.2 |
| After 1,000 edits, scattered at random | 2.9 | 7.3, likewise |
| 2,000 small saves: no quota, with one, and without again | 13.4, 13.9, 14.1 | |

The marking had no sample of its own among the 4,378 of a profile of the import. The first count's profile is flat: decoding records, and the store's scan.
By proportion it takes up to 140 processor seconds at 30 million, which is not "within seconds". So a large tree is counted unasked, after the first calm minute.
Scattered edits are the worst case, since each costs a whole ward.

## Keeping the counts

Counts on disk need a proof that they match the rows after a crash. Syncing a mark before each commit would cost every save, and was not built. But the tree's digest is a sum over all that is shown,
so each ward's file has its part, and a start believes the files only if the parts add up. A ward that changes has its file removed, unsynced.

| The first `usage`, among 1 million empty files in 50,000 folders | s | Processor, s |
|---|---|---|
| With no counts: after the import, and after `kill -9` | 5.5, 5.2 | 4.9, 7.3 |
| With kept counts, after a save and `kill -9` | 0.12, 0.06 | 0.09, 0.06 |

That is a debug build on three cores of a loaded machine, with the disk in memory. The files take 2.1 MB. By proportion 30 million take 2 to 4 s, **which was not run**.
A new node's very first count, or one after a large import, still reads every object, and now hashes it too.

## Quotas

A quota refuses at `write`, on the node, and never at `close`, in the executor or at landing. So it cannot lose a save or split the fleet, and in return it is not exact across sites.

- A rewrite at the same size was to need no room. `dd` and shells close a duplicate after emptying the file, which saves it empty, so the size at its opening counts too.
- With no quota on anything shown, a node stopped looking. A folder that came back for a save at sea had then lost its quota.
- The first test read a file just after a refused rewrite, and found it changed in 2 runs of 10. The old version is back only at the release, which follows the close.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

A node counts its tree once, and from then on only the parts that have changed. With over a million files it does so unasked, after a calm minute, and every 15 minutes.
With over 100,000 it keeps the counts for its next start, in `census` of its data directory. It checks them against the tree, so they need no backup.
The sums take about 100 bytes of memory for each folder.
