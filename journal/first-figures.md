# The figures of the first releases

What was measured up to 7106f08, with the worse runs. [Performance](../docs/performance.md) has today's.

Every figure here comes from one command, which starts a real fleet in [the lab](../docs/lab.md), uses it only through its mounts
and its command line, and checks the result byte for byte. Wire bytes are IP bytes counted by the lab, outside Hawser. Unless
it says otherwise they are both directions together, with headers, acknowledgements and lost packets.

The figures are from before the fixes in [journal/bugs](bugs), which [made local calls slower](costs.md).

```sh
make bench                          # the standard catch-up
scripts/install-bench-tools         # once: rsync, Syncthing, Unison, and real files from Debian packages
target/release/hawser-bench --help  # the rest, as root; --system rsync|syncthing|unison measures another system
```

An office's link is 20 Mbit/s with a 150 ms round trip. A vessel's is 2 Mbit/s, or 20 where stated, with 600 ms and 1% loss.
`TMPDIR` says where the nodes' disks go. `scripts/plot` draws the plots from the tables in [plots](plots).

**How far to trust the figures.** The machine was shared and badly overloaded, with a load of 130 to 370 on 32 cores, and many
benchmarks ran at once. Byte counts should not depend much on that, but times do, and so does how hard Hawser compresses. Most
figures are from one run. Where there were several, the worse ones are here too. The nodes' disks were in memory, except in
Hawser's 3 GB run, and each site had one node. "Baseline" is the tag `baseline`, the first version that worked from end to end.

## What misses its target

| | Target | Measured |
|---|---|---|
| Catch-up at full size and 20 Mbit/s | 1.25 times the floor | [1.252](#catch-up-at-full-size) |
| Serving again after `kill -9`, just after a full-size catch-up | 5 s | [7.5 to 8.2 s](#thirty-million-files), whose likely cause has since been removed. [5.6 to 7.4 s](#replay) after the largest replays, on starved cores. Otherwise 1.2 to 3.5 |
| The first read of a file among 30 million | 1.2 times that in a small tree | [1.9](#thirty-million-files) |
| Exchange and replay of 1.2 million entries | 15 s | [About 37 s on nodes](#replay), by proportion from a fifth of the size. 109 s on starved cores |
| The longest save in the worst case for replay | 250 ms | [327 ms](#replay) on busy cores, and 2.4 s on starved ones. 59 ms on a quiet machine, at 15% of the size |
| A save during catch-up, at p99 | 1.5 times quiet | [1.5 to 1.9](#during-catch-up) on three nodes, and [up to 2.3](#against-the-baseline-on-a-quiet-machine) on one. [6 to 8](#catch-up-at-full-size) at full size |
| A 16 KB save on three nodes, at p99 | 3 times ext4 | [10 to 11](#local-speed): 6.3 to 6.9 ms against 0.65 |
| 2,000 saves a second for 5 minutes, at p99 | 50 ms | [162 ms](#local-speed). The rate is held. [A cause](stalls.md) has since been removed, and this was not run again |
| A node's memory | The same for any file | [201, 275 and 370 MB](#one-large-file) for 0.3, 3 and 6 GB |
| Writing a large file on three nodes that share a disk | Half of ext4's rate | [29 to 42%](#one-large-file) |
| A save in place, once after reading all of 3 GB | 100 ms | [0.3 to 0.5 s](#one-large-file). Others take at most 47 ms |
| Extra bytes on a flapping link | 10% | 8.6 to 11.0%, of which a steady link costs 5.6. Five runs of eight are within it |

Formats that are compressed inside have no target, and [gain little from deltas](#formats-that-are-compressed-inside).

## Catch-up

![Catch-up, beside the baseline and other systems](plots/catch-up.svg)

`make bench`: 100,000 files, 50,000 operations on shore and 10,000 at sea, at 2 Mbit/s. [The journal](main-job.md) defines
the floor, and the target is 1.25 times it. Hawser's runs have the same data, `--seed 1`, except the second.

| | Seconds | Floor | Ratio | MB to the vessel | MB from it | Peak memory, MB |
|---|---|---|---|---|---|---|
| Hawser, at 7d51287, on seven cores of its own | 183.7 | 153 | **1.20** | 45.0 | 11.2 | 870 |
| The same, with other data | 188.9 | 161 | **1.18** | 46.2 | 11.4 | 851 |
| At 7d35a55, likewise | 185.2 | 153 | **1.21** | 45.1 | 11.3 | 945 |
| Shortly before that, starved by a load of 200 | 204.6 | 153 | 1.34 | 44.8 | 11.7 | 926 |
| At d475e33, before the work on bytes | 194.8 | 153 | 1.27 | 47.3 | 12.6 | 893 |
| Baseline | 805 | 149 | 5.41 | 180.2 | 51.6 | 728 |

Of the 184 s, the floor takes 153, the log 11, headers 9, the rest of the content 6 and requests 2. For 3 s the link is idle.
[The journal](catch-up-bytes.md) has the split, and what else was tried.

### Six vessels together

`hawser-bench catch-up --vessels 6`: each vessel has made 10,000 operations, and needs shore's work and that of the other five. The target is 1.5.
In one run, at 7d51287 on seven cores, the whole fleet took 374 s. The floors were 304 to 307 s, so the ratios were **1.22 to 1.23**. Each vessel
received 91 to 92 MB and sent 15 to 17. Shore's node peaked at 1,574 MB. Shore compresses for each vessel apart: at a load of over 300 it could not keep
the links full, and we stopped that run unfinished after 480 s.

### Against the baseline, on a quiet machine

`hawser-bench catch-up --size quick`, alternately, three times each, with new data every time. Its floor of 21 to 27 s is too short for
a fair ratio, since the seconds of starting and finishing weigh more. Times are at the vessel, with one node a site.

| | Seconds | Ratio | Save p99, ms | The same when quiet | Open p99, ms | Peak memory, MB |
|---|---|---|---|---|---|---|
| Hawser, at aa085dc | 31.1, 38.9, 33.4 | 1.47, 1.42, 1.43 | 6.1, 6.4, 5.6 | 4.4, 5.1, 4.5 | 1.9, 2.0, 2.1 | 521 to 544 |
| Baseline | 156, 153, 146 | 6.30, 6.78, 5.68 | 5.0, 4.5, 5.3 | 4.6, 4.5, 4.3 | 2.5, 2.2, 2.4 | 349 to 365 |

The same work arrives in under a quarter of the time. That costs half as much memory again, at shore, and saves at p99 take 1.2 to 1.4 times as long as
when quiet. None took over 10 ms at the vessel.

Later, the same command at 63128b5 and at 6a1cff2, which adds history, truncation and changes of primary, alternately and on the same three sets of data:

| | Seconds | Ratio | Save p99, ms | The same when quiet | Peak memory, MB |
|---|---|---|---|---|---|
| 63128b5 | 36.9, 35.4, 30.6 | 1.52, 1.56, 1.41 | 8.1, 7.9, 10.9 | 4.6, 5.2, 4.8 | 521 to 554 |
| 6a1cff2 | 35.0, 32.9, 30.9 | 1.44, 1.45, 1.42 | 6.4, 9.8, 11.7 | 4.4, 4.7, 5.9 | 528 to 547 |

Those features cost nothing that three runs can show. But saves now take **1.5 to 2.3 times as long as when quiet**, in both. We have not found
whether a commit since aa085dc or the machine makes the difference.

The same again at 0e48e28 and at fe65af2, which adds guards on private work, locks that keep a file as it is, containment of bad commands and one way of rejoining:

| | Seconds | Ratio | The leader's save p50, ms | Its p99, ms | Writing the tree, s |
|---|---|---|---|---|---|
| 0e48e28 | 33.0, 34.8, 33.2 | 1.45, 1.52, 1.54 | 4.4, 3.9, 4.0 | 7.7, 9.0, 6.0 | 6.6, 6.7, 7.1 |
| fe65af2 | 32.2, 33.5, 37.3 | 1.43, 1.44, 1.34 | 3.9, 4.8, 5.2 | 6.4, 7.6, 7.9 | 12.3, 15.8, 16.0 |

The floors differ from run to run, so catch-up is about as it was. But **writing the tree takes twice as long**, and the work apart takes 8 to 10 s where it took 6. The cause has not been found.

And again at 2be4793, with the runs in their order:

| | Seconds | Ratio | Save p99 on shore, ms | Writing the tree, s | Working apart, s |
|---|---|---|---|---|---|
| 0e48e28 | 31.8, 34.6, 31.4 | 1.45, 1.39, 1.47 | 7.1, 7.0, 6.5 | 6.9, 7.7, 7.3 | 6.1, 6.6, 6.3 |
| 2be4793 | 31.1, 32.6, 31.2 | 1.37, 1.55, 1.50 | 10.0, 7.9, 11.0 | 15.0, 13.6, 14.3 | 10.0, 9.1, 11.3 |

Writing is still half as fast, and saves during catch-up are slower too. One profile of each showed no new hot spot, so the time is probably spent waiting.
Our guess, untested, is the hand-over of every command to the thread that contains its bugs.

### Other systems

`hawser-bench catch-up --system NAME`: 100,000 files, 50,000 operations on shore and 10,000 at sea, at 2 Mbit/s.

| | Seconds | Floor | Ratio | MB to the vessel | MB from it |
|---|---|---|---|---|---|
| rsync | 428 | 142 | 3.02 | 94.5 | 62.4 |
| Unison | 739 | 147 | 5.03 | 130.1 | 69.1 |
| Syncthing | 975 | 150 | 6.50 | 213.4 | 62.9 |

None ended with the tree that Hawser is held to. In each, the first difference was a directory too many or too few. None of
them replicates the move of a directory as a move, and rsync, run both ways, cannot delete.

At full size: `hawser-bench catch-up --system NAME --seed 7001 --size full --mbit 20 --floors 680250000,145000000`. That is 400,000 files, 1,000,000
operations on shore and 200,000 at sea, with a floor of 272 s. The trees were on the real disk, and Syncthing's syncs were turned off.

| | Seconds | Ratio | MB to the vessel | MB from it |
|---|---|---|---|---|
| Hawser, [with 30 million more files](#catch-up-at-full-size), in an earlier run | 341 | 1.25 | 813 | 206 |
| rsync, which again ended with another tree | 952 | 3.50 | 1,483 | 906 |
| Syncthing | Not done after 1,720, when the machine's disk filled | Over 6.3 | | |
| Unison | Not done after 4,000, when we stopped it | Over 14 | | |

The machine had a load of 130 to 380, and those two were not filling the link, so **these times may be unfair to them**. Both were still making progress.
The standard size is the largest that we have seen them finish.

## Thirty million files

`hawser-bench size --stock DIR` imports 30 million files into one node, and keeps them for the other commands here. Their contents are small and
shared; [the journal](thirty-million.md) says why the rows are still those of a real tree. **Every site had one node**, on ext4 in a
loop device with flushes to the disk turned off, and the machine had a load of 70 to 500.

| | Target | After the import | After the work below | After its catch-up |
|---|---|---|---|---|
| Metadata with the site log and the content index, bytes a file | 250 | 219 | 220 to 228 | 230 to 232 |
| Peak memory, MB | 2,000 | 465, 823 | 875 to 1,468 | 1,457 to 1,542 |
| `hawser status`, median, ms | 100 | 11, 15 | 6 to 13 | 8 to 13 |
| Serving again after `kill -9`, s | 5 | 1.2, 1.4 | 2.1 to 3.4 | **7.5 to 8.2, missed** |

Three imports took 574, 618 and 768 s, which is 39,000 to 52,000 files a second. `hawser seed` stopped the node for 2 to 3.5 s and was done 83 to
215 s later; `join --seed` took 4 to 15 s on the same disk. In the one slow restart that we looked at, the stores opened in 2.5 s, and 5 s passed
between leading and serving. That was most likely [the kernel freeing the dead mount's cache](thirty-million.md#what-else-we-met), which a start no longer waits for.
It has not been run again at this size.

Against a small tree. The catch-ups are `catch-up --stock DIR --seed 8001` at 00711b1, side by side on seven cores. The rest is
`hawser-bench sizes SMALL LARGE`, with p50 and p99 in ms, from nodes that had just started. The target is 1.2.

| | 200,000 or 300,000 files | 30 million | Ratio |
|---|---|---|---|
| Standard catch-up, s; the floor is 155 | 193.1 | 192.2 | 1.00 |
| A 16 KB save | 3.25, 6.37 | 3.30, 5.73 | 1.02, 0.90 |
| Opening and reading a file again | 0.74, 1.10 | 0.76, 1.11 | 1.03, 1.01 |
| The same for the first time | 1.28, 1.86 | 2.41, 8.15 | **1.9, 4.4, missed** |

### Catch-up at full size

`hawser-bench catch-up --size full --stock DIR --seed 7001 --mbit N`: 400,000 more files of real sizes, on which shore makes 1,000,000 operations and the
vessel 200,000. The vessel starts from a seed, and both nodes are killed just before the link returns. One run of each, on the same data.

| | Commit | Seconds | Floor | Ratio | MB to the vessel | MB from it |
|---|---|---|---|---|---|---|
| 2 Mbit/s | a5866bf | 3,348 | 2,721 | **1.23** | 824.6 | 204.0 |
| 20 Mbit/s | a9409ca | 340.6 | 272.1 | **1.252, missed** | 812.5 | 205.5 |

![The two runs, minute by minute](plots/full-size.svg)

- The net change was 680 MB to the vessel and 145 MB from it. That is **688 bytes an operation, not the 800 intended**. The second run took its floor
  from the first, and the first was set up by 00711b1.
- At 20 Mbit/s the bytes on the wire need 325 s, so the link was idle for about 16.
- Both ended with the 569 expected conflict copies. Every byte of the projects was read through both mounts, with the link cut again. The 30 million
  old files were read from both nodes' stores, and a sample of them through the mounts.
- At 20 Mbit/s a save at the vessel took 45 ms at p99 against 7.7 when quiet, and no call at either site took over 170 ms. At 2 Mbit/s that was 107 ms against 14,
  and **the longest call took 2.5 s**; the machine ran out of memory once during that hour. Neither is within 1.5 times quiet.
- An earlier run at 20 Mbit/s was killed when that happened, 90 s after link-up. It had been using about half of the link.
- [The other systems](#other-systems) were given the same work, without the 30 million old files. The baseline was not run at this size.

**What is inferred for 40 TB.** The rows, the log and the restart depend on the number of files, and are measured. The bytes are not: the tree held a few GB.
40 TB would add a content index of [about 29 GB](#the-content-store-at-scale), which is 970 bytes a file and is not in the figures above. Importing and seeding would
then be bound by the disks: at an assumed 500 MB/s each pass over the bytes is 22 hours, and a seed is hashed, copied to its disk, copied off it and hashed again.

## Local speed

`hawser-bench local`: one site of three nodes, all on one virtual machine of 32 cores and one ext4 disk, which ran nothing else. Files are
16 KB, incompressible and three directories deep. Times are in ms. "Before" is c744bd7 and "now" 7b51e71, one run each.

| | Before | Now | ext4, in the same run as now | Target |
|---|---|---|---|---|
| Create, write, fsync, close on the leader: p50, p99 | 5.7, 8.3 | 4.2, 6.3 | 0.38, 0.65 | 3 times at p99: **9.7, missed** |
| The same on a follower | 6.5, 8.6 | 4.6, 6.9 | 0.37, 0.63 | **11, missed** |
| Cold open and first read: p50, p99 | 0.60, 1.14 | 0.34, 0.66 | | 1 ms at p99: met |
| Listing 100,000 names | 189 ‡ | 69 | 53 | 2 times: 1.3, met |
| The same with a `stat` of each | 19,600 ‡ | 6,600 | 229 | None. The kernel asks for every name |

‡ On seven cores of the shared machine, where ext4 took 39 and 179.

Worse runs, on the way to 7b51e71 and with the same design: saves of 4.7 to 5.4 ms at p50 and 8.3 to 11.3 at p99, which was 6.3 to 15 times
ext4, and opens of 0.79 ms at p99. So the gain at p99 is not well established. `--apart`, which gives each node its own cores, changes
little, and so does putting the disks in memory: [the time is not in the disk](small-saves.md).

**A crowd.** `hawser-bench local crowd --rates R --seconds S`: 600 clients on all three nodes. A save's time counts from when it was due.

| | Asked | For | Saves a second | p50 | p99 | Longest |
|---|---|---|---|---|---|---|
| Now | 2,000 | 5 min | 2,000 | 31 | **162, missed** | 445 |
| Now | 3,000 | 5 s | 2,982 | 24 | 79 | 156 |
| Now | Flat out | 5 s | 4,627 | 125 | 226 | 274 |
| a05016d | 2,000 | 4 s | 1,987 | 25 | 47 | 74 |
| Before | 2,000 | 3 s | 1,979 | 26 | 46 | 65 |
| Now, with the machine starved by its host | 2,000 | 30 s | 1,876 | 246 | 2,338 | 2,883 |

In the five minutes all 600,000 files were read back on another node, and a node took at most 842 MB. The machine's cores waited for their
host for 376 s in that run, against 4,106 s of work, so part of the tail may not be ours.

### During catch-up

`hawser-bench catch-up --size quick --nodes 3`, at 7b51e71, on the same kind of machine. Each p99, in ms, rests on 160 to 270 saves or 1,000 to
1,700 opens, so for saves it is the second or third worst. The targets are 1.5 times quiet, and no call over 250 ms.

| | Save, quiet | Catching up | Ratio | Open, quiet | Catching up | Ratio | Longest call |
|---|---|---|---|---|---|---|---|
| Primary | 7.4 | 11.4 | **1.53** | 2.3 | 3.2 | 1.38 | 31 |
| Vessel | 8.1 | 15.0 | **1.84** | 2.0 | 2.8 | 1.41 | 29 |
| Primary, starved by the host | 13.0 | 24.2 | **1.87** | 3.5 | 5.1 | 1.48 | 57 |
| Vessel, likewise | 14.7 | 24.6 | **1.67** | 3.6 | 4.8 | 1.36 | 65 |

Medians do not move. An earlier run, at a05016d, gave 2.1 and 3.0 for saves and 2.5 and 2.1 for opens. The benchmark then computed its floors
during the catch-up, and timed quiet opens on files that it had just read; the figures of 2.7 to 5.3 above were taken that way too. Not measured
with three nodes: larger sizes. The worst case for replay is [below](#replay).

## Replay

`hawser-bench --seed 1 replay` trades the logs of a long separation with no link in the way: by default 1,000,000 operations on shore
and 200,000 at sea, in a tree of 300,000 files, not 30 million. It is the one benchmark that does not go through mounts: operations
are made straight on the stores. With `--nodes` those are real nodes' stores, and the contents are ones that both sites have, so
versions land while the log arrives. The journal [compares three ways to replay](replay.md), and says
[where the time goes](parallel-replay.md).

**On a quiet machine** of 32 cores, at a fifth of the size: `--files 60000 --shore 200000 --vessel 40000`. Seconds, in three runs each.

| | One process | `--nodes 1` |
|---|---|---|
| On one thread, at 99430f9 | 3.65, 3.80, 3.84 | 6.91, 7.27, 7.94 |
| Files side by side, at 82cff22 | 2.37, 2.60, 3.03 | 6.00, 6.07, 6.08 |
| At 804c812, on another such machine | | 5.23, 5.53, 5.99 |
| At 22b0c66, with history and commits that can be taken back; 82cff22 took 5.88 to 6.14 beside it | | 6.96, 7.38, 7.41 |

Five times those is 13 s and 28 s, against a target of 15, and **37 s now**. The last row takes half as much processor again at the vessel, and 17% more memory.
The likely cause is the copy of each object that is kept so that its commit can be undone; we did not time that alone. Full size has not been run on a quiet machine. On seven busy cores, the
one-thread code took 28 s in one process, and 46 and 49 s on nodes.

**Growth.** `--nodes 1`, on the real disk, one run each. The machine had a load of 160 to 380, so processor time says more than the clock. That is the
vessel's, and memory is the most that any node took, landing included. Rows marked † are from before replay had several threads.

| Arguments | Entries | Seconds | Processor, s | µs an entry | Peak memory, MB | Serving after `kill -9`, s |
|---|---|---|---|---|---|---|
| None | 1,200,000 | 109 | 107 | 89 | 1,398 | 2.4 to 3.5 |
| `--shore 3000000` | 3,200,000 | 227 | 283 | 88 | 1,464 | 1.8 to 2.0 |
| `--shore 10000000` † | 10,200,000 | 973 | about 990 | 97 | 1,457 | **5.6 to 6.1** |
| `--primary-away --shore 250000 --vessel 250000`: the two meet, then the primary returns | 500,000 | 42, 45 | 36, 57 | 72, 114 | 1,293 | 1.5 to 2.2 |
| `--primary-away --vessel 1000000` † | 2,000,000 | 235, 253 | Not taken | | 1,484 | **6.8 to 7.4** |

Up to ten million operations on shore the cost is linear, and **memory levels off below 1.5 GB**, also with two million tentative entries. For those,
linear cost is **not shown**: by the clock an entry took 1.4 times as long as with half a million, on another build and under another load.

**The worst cases.** Commits change the outcome of every tentative operation, while someone at each site saves ten times a second and reads it back.
Such a site takes in 64 entries at a time, which is slower. All are with `--nodes 3 --saving`, and the target is 250 ms.

| Arguments | Machine | Seconds | Longest save at sea, ms | Ashore |
|---|---|---|---|---|
| `--pattern same-files --files 30000 --shore 30000 --vessel 30000` | Quiet, twelve runs on four builds | 8.9 to 11.2 | 15 to 59 | 11 to 22 |
| `--pattern same-files --files 200000 --shore 200000` † | Seven busy cores | 87 | 142 | **327** |
| The same † | A load of 130 to 180 | 156 | **2,260** | **1,344** |
| The same | A load of 120 to 360 | 474 | **1,866** | **2,360** |
| `--pattern one-file --files 1000 --shore 20000` † | Seven busy cores | 16 | 59 | 69 |

A save waits up to 300 ms for a node that is slow to confirm it, so the 327 ms may be one starved follower. We did not confirm that, and the full-size
case has not been run on a quiet machine.

### Moving a directory of 500,000 files

`hawser-bench big-move`: eleven moves at a site of three nodes, with a vessel on its link.

| | Target | On seven cores of its own | On cores with a load of 190 |
|---|---|---|---|
| The call, median and longest | 10 ms | **3.8 and 5.4 ms** | 30 and 604 ms |
| Most bytes on the wire for one | 10,000 | **501** | 990 |

Then the vessel is cut off, edits 200 files inside, and moves the directory's new parent into it. In both runs the edits followed the
move, both sites had the same tree, and the vessel's move was the one conflict, `move-cycle`.

## One large file

`hawser-bench sequential [--megabytes N] [--nodes 3] [--compressible]` writes in blocks of 1 MiB and syncs, then reads and compares,
through the mount and on the nodes' own ext4 disk in the same run. Seven cores of its own, on a busy machine with a shared disk. MB/s,
and the share of ext4's rate; the target is 50%. "Before" is f91d709, and the rest f40301f.

| | Write and fsync | Read from the disk | Read again | Peak memory after writing; at the end, MB |
|---|---|---|---|---|
| 300 MB, before | 263 (19%) | 827 (40%) | 2,164 (58%) | 75; 171 |
| 3 GB, before | 262 (46% of a slow run) | 883 (86%) | 2,431 (63%) | 124; 305 |
| 2 GB on three nodes, before | 131 (10%) | 508 (56%) | 2,077 (52%) | 216; 317 |
| 300 MB | 918 (82%) | 967 (62%) | 1,884 (61%) | 107; 201 |
| 3 GB | **901 (77%)** | **970 (56%)** | 1,171 (56%) | 170; 275 |
| 6 GB | 765 (54%) | 1,034 (57%) | 952 (65%) | 176; 370 |
| 3 GB that compresses by half | 554 (63%) | 1,051 (60%) | 1,531 (70%) | 263; 332 |
| 3 GB on three nodes | **340 (29%)** | 1,069 (75%) | 1,029 (56%) | 348; 378 |

- **Three nodes miss the target here.** They share one disk, which takes every byte three times, and seven cores. Three runs with 2 GB gave
  36 to 42%. Against three plain copies written at once, two runs gave 39% and 87%. Nodes with a disk each were not measured.
- **On Linux before 6.6**, writes go through the kernel's cache. That path gave 617 to 827 MB/s here (49 to 56%), and a cold read of 300 MB was once 48%.
- **Saving five ranges in place** took 8 to 18 ms at the median and 28 ms at worst, of 200 in each run. But once after the whole file has
  been read, it takes 0.3 to 0.5 s for 3 GB, and **misses** its 100 ms. [The journal](large-files.md) has the likely cause.
- **Memory** levels off while writing. The peak of the whole run, which also reads, edits and rewrites, **still grows** with the file, by
  much less than the file does. The cause was not found.

## The content store at scale

`hawser-bench blobs --count 30000000`: the store alone, on ext4, with blobs of 8 bytes so that they fit. Two runs.

| | At f40301f | Just before it |
|---|---|---|
| Filling it, blobs a second; peak memory, MB | 139,000; 140 | 136,000; 395 |
| Opening after `kill -9`, s | 1.2 | 0.7 |
| The index, bytes a blob | 48 | 47 |
| Reading a blob from the kernel's cache: median, p99, ms | 0.03, 0.10 | 0.10, 0.25 |
| A sweep that drops a tenth, s; peak memory, MB | 44; 180 | 46; 190 |

40 TB is about 610 million chunks, and **was not run**. By proportion its index is 29 GB, and each of a sweep's five or so passes takes
several minutes. A sweep's marks stop growing at 320 MiB.

`hawser-bench intake` has a site take in a million files of 1.5 KB over an unshaped link. One node took 71 s, which is **14,000 files a second**
or 98 Mbit/s, and peaked at 958 MB. Three nodes took 200,000 at 10,300 a second. So it keeps up with the fastest link three times over.

## Edits of a large file

![Wire bytes for edits, from this table and the next](plots/edits.svg)

`hawser-bench large-file`, at f40301f: 3 GB that does not compress, to a vessel at 20 Mbit/s. The target is 1.2 times the new bytes, plus 64 KB.
Wire bytes, in KB:

| | Target | In place | Temp file | With `.bak` | Baseline | rsync | Syncthing |
|---|---|---|---|---|---|---|---|
| 1,000 scattered 4 KiB overwrites | 4,979 | **4,500** | **4,463** | **4,501** | 113,360 | 63,347 | 1,586,667 |
| 1 MB inserted near the start | 1,264 | **1,059** | **1,060** | **1,059** | 1,178 | 1,620 | 4,627 |
| 1 MB appended | 1,264 | **1,059** | **1,063** | **1,065** | 1,082 | 1,594 | 3,438 |
| 10 MB moved | 64 | **7** | **7** | **3** | 580 | 654 | 47,555 |
| Sixty saves of five ranges, offline | 89 | **28** | | | 1,569 | 840 | 11,494 |
| A copy | 64 | **2** | | | 3 | 467 | 143 |

The baseline's edits were saved in place, and the other systems' by temp file. The scattered overwrites reached the vessel in
10 to 15 s, against 140 s for the baseline, 68 s for rsync and 969 s for Syncthing.

On the overloaded cores of this run, a save of five ranges in place took 14 ms at the median and 47 ms at worst, of sixty. Saving the whole
file again took 6 to 9 s, and writing it first 23 s. The sending node peaked at 436 MB.

## Small files and real files

`hawser-bench edits`, and `--floor` for `zstd -19 --long --patch-from` on the same change. The work is done offline, and counted
from the link's return. The source tree is the C++ library's headers in GCC 11 and 12. The models and meshes are Open CASCADE's.
Wire bytes, in KB:

| | Size | Floor | Hawser | Baseline | rsync | Syncthing |
|---|---|---|---|---|---|---|
| Nothing: the cost of asking whether all is there | | | 1.8 | 0.6 | 2.9 | 3.1 |
| Three lines of one 20 KB text | 20 | 0.1 | **2.0** | 12 | 4.3 | 17 |
| Three lines of each of 2,000 such texts | 40,000 | 150 | **370** | 19,925 | 2,613 | 27,103 |
| A source tree of 773 files, new | 11,421 | 1,105 | **1,663** | 3,250 | 2,243 | 4,652 |
| Its next major version, 763 files changed | 11,226 | 79 | **238** | 3,155 | 579 | 4,760 |
| Two STEP models, new | 1,882 | 298 | **372** | 468 | 469 | 853 |
| Three lines of each | 1,882 | 0.4 | **3.7** | 147 | 14 | 251 |
| Ten STL meshes, new | 27,193 | 4,256 | **5,219** | 6,924 | 6,023 | 9,233 |
| Three lines of each | 27,193 | 3.5 | **8.0** | 707 | 121 | 2,000 |

A changed file costs about 110 bytes above the floor. This run was at 7d51287, on an overloaded machine: Hawser compresses harder when it has
the processor time. What the log alone costs is in [the journal](log-on-the-wire.md).

### Formats that are compressed inside

In a zip archive, and so in docx, xlsx, 3MF and FreeCAD files, a small edit changes the compressed bytes from there on, often
to the end of that member. **Hawser does not look inside, so it sends all those bytes.** Only members that were left alone are spared.
A format that is one compressed stream can cost its whole size at each save. Where a program can save without compression, let it.

| KB | Size | Hawser, two runs | Baseline | rsync | Syncthing |
|---|---|---|---|---|---|
| Three lines of each STEP model, in a zip | 453 | 406, 292 | 353 | 318 | 500 |
| Three lines of one mesh, in a zip of ten | 5,977 | 540, 331 | 1,348 | 494 | 2,001 |

The edit that cost 3.7 KB in plain STEP files costs up to a hundred times as much here. The figures depend on where the edits fall,
which differed in each run, so they do not rank the systems.

## Bytes that should not be sent

`hawser-bench churn`

| | Hawser | Before the link work | rsync | Syncthing |
|---|---|---|---|---|
| Sixty temporary files of 1 MB, offline | 16 KB | 18 KB | 3 KB | 12 KB |
| The same online, each there for half a second | 24 KB | 7,253 KB | 14 KB | 4 KB |
| A file that needs 4 s to cross is saved twice a second for a minute: versions shown at the vessel | 9 | 9 | 4 | 0 |
| The longest wait for the next | 11 s | 8 s | 16 s | all 61 s |

No content crosses for these temporary files, only their names. One that lives for over a second or so, or is under 256 KiB, may be sent.

## Freshness

`hawser-bench freshness --megabytes 500`: seconds at p95 from the return of a 20 KB save at one office until it can be
read elsewhere. The primary is a third office. A backlog has a head start of 30 s, and a save is given up at 120 s.

| | Target | Hawser | Baseline | rsync in a loop | Syncthing |
|---|---|---|---|---|---|
| Office | 1 | 0.60, 0.60 | 0.79 | 2.5 | 1.7 |
| Office, from the moment the primary is cut off | 1 | 0.67 | 19 | 2.5 | 1.7 |
| Office, behind a large file | 1 | 0.75, 0.76 | 1.8 | over 120 | over 120 |
| Office, behind files of 200 KB | 1 | 0.84 | over 120 | over 120 | over 120 |
| Office, behind files of 16 KB | 1 | 0.79 | | | |
| Vessel | 5 | 2.7, 2.1 | 2.1 | 11 | 4.4 |
| Vessel, from the moment the primary is cut off | 5 | 2.7 | 21 | 13 | 4.8 |
| Vessel, behind a large file | 5 | 2.7, 2.8 | 5.4 | over 120 | over 120 |
| Vessel, behind files of 200 KB | 5 | 4.5 | over 120 | over 120 | over 120 |
| Vessel, behind files of 16 KB | 5 | 3.5 | | | |

Hawser's runs are at 7d51287 and 7d35a55. Its backlog of 200 KB files was 2.2 hours of the vessel's link, on an overloaded machine:
`--situations backlog --megabytes 2000 --saves 60`. That of 16 KB files was 53 minutes: `--backlog-file-kb 16 --megabytes 800`. Hours of those have not been
measured: the overloaded machine wrote them no faster than an office fetched them. The other runs
had seven cores between them. At a load of over 250, earlier runs took 1.05 and 1.11 s at the office behind a large file. The other
systems made 40 saves, behind 500 MB.

A save is fresh if it is among the last that its site has announced. One that is made in the middle of its own site's flood, or that waits 3 s for the
fast lane, joins the backlog ([journal](content-order-and-relaying.md)).

`hawser-bench urgency`, at 2 Mbit/s, where 5 MB needs 20 s:

| | Hawser | rsync | Syncthing |
|---|---|---|---|
| A 5 MB file, while small saves come at 1.5 times the link's rate | 86 s | 46 s | 29 s |
| `hawser fetch` of a 5 MB directory in the middle of a 225 MB backlog | 26 s | | |

## A full link

`hawser-bench throughput`: one file that needs three minutes at the link's rate, from the return of the save until it can be read. That
includes Hawser's 3.5 s wait in case a new file is temporary, and finding the rate. The target is 90%. Each pair is to the vessel, then from it.

| Useful bytes, % of the rate | Hawser | Another run | Baseline | rsync | Syncthing |
|---|---|---|---|---|---|
| 2 Mbit/s | 92.2, 91.3 | | 87.0, 83.6 | 86.0, 83.9 | 86.1, 85.1 |
| 20 Mbit/s | 90.3, 90.5 | 90.1, 90.2 | 56.4, 66.2 | 66.0, 66.8 | 72.4, 73.0 |

Hawser's are at 7d51287, on seven cores. At 20 Mbit/s there is less than a second to spare, and a machine that stalls will miss.
Once under way, a bare link carries 95% at both rates ([journal](pacing.md)).

`hawser-bench throughput --flap --seconds 120`: the link is down for 30 s in every minute. The figure is what the sender put on
the wire beyond the file's size, and the target is 10%. It includes the 5.6 to 6.1% for headers and loss that a steady link costs.

| Extra bytes, % | Hawser | With `--seconds 90` | Baseline | rsync, Syncthing |
|---|---|---|---|---|
| 2 Mbit/s | **11.0**, 9.6 | 9.9, 8.6 | 14.5, 8.3 | not there after 720 s |
| 20 Mbit/s | 8.6, **10.2** | 9.0, **10.8** | 9.5, 10.7 | not there after 720 s |

**Three of the eight miss.** All ran on an overloaded machine, and those of 90 s shortly before 7d35a55. Each cut loses about a second of the link: what was
in flight, what waited behind a lost packet, and part of a chunk. Hawser took 297 to 345 s, where the link's time up would allow 240 at best.
The baseline took 352 to 590 s.

## Relaying

`hawser-bench relay`: 100 MB to 14 offices and 6 vessels. One crossing of a vessel's link is 400 s.

| | Left its author | Entered a site, at most | Left any other, at most | Crossings until everywhere |
|---|---|---|---|---|
| Target | 1.1 | 1.1 | | 1.3 |
| From a vessel | 1.057 | 1.054 | 1.065 | 1.129 |
| From the primary: `--from office1` | 1.047 | 1.054 | 1.065 | 1.136 |
| From a vessel, `--kill-a-relay`, which was the primary | 1.063 | 1.075 | 1.067 | 1.148 |

The first two are at 7d51287, and the third is older.
Before all sites asked for a file's blobs in the same order, these three took 1.89, 2.76 and 1.77 crossings. The baseline and rsync
do not relay: a 2 MB file had left the vessel 18 times, and was not yet at half the sites, when the benchmark gave up. Syncthing
had not got the 100 MB file everywhere when we stopped it after 25 minutes.

## Idle

`hawser-bench idle`, with `--offices 1 --vessels 1` for two sites. The day is scaled up from one to five minutes. Reconnecting is all
that crosses the vessel's link in the 30 s after a cut of a minute.

| | Target | Hawser | Baseline | rsync | Syncthing |
|---|---|---|---|---|---|
| An idle vessel among 20 sites, MB a day | 20 | 11.0 | 10.2 | | |
| The same with two sites | | 5.8, 5.3 | | | 0.4 |
| Reconnecting, two sites, 1,000 files, KB | 50 | 14 | | | |
| Two sites, 100,000 files | 50 | 15 | | 1,882 | 3.5 |
| 20 sites, 1,000 files | 50 | 45, 45 | 256 | | |

A vessel with little to do reopens only two links. One with a megabyte to send or fetch opens all 19, for about 240 KB ([journal](links.md)).

`hawser-bench cap`: a vessel with `--max-rate 1mbit`, and three offices, all with plenty to send. Over 80 s it sent 0.93 Mbit/s and
received 0.96. In the busiest ten seconds those were 1.01 and 1.08.

## How the other systems were run

They are Debian 12's, over TCP with the kernel's BBR. `tools/bench/src/testbed` has every option.

- **rsync 3.5** pulls from a daemon, with `--compress --fuzzy`. For catch-up it runs both ways at once, with `--update`.
- **Syncthing 1.19** compresses everything, with discovery, relays, reporting and upgrades off. It is told when to scan, or watches
  with a delay of 1 s. It is restarted when a link returns, which spares it its back-off. That is not done on a flapping link.
- **Unison 2.52** uses its own socket, which does not compress. Over `ssh -C` it would send less than it does here.
