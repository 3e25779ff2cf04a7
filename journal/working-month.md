# A working month of the whole firm

Each benchmark had one thing go wrong, mostly on sites of one node. `hawser-bench month` ([the lab](../docs/lab.md#a-working-month)) puts them together on 60 nodes.

**All figures are from a loaded machine:** 32 cores at a load average of 150 to 370, with disks in memory. Each is one run. Bytes, processor seconds and memory mean more than times do.

## The month

At 5ab90205, with the defaults, `--next`, and `--real` with a folder of drawings and four repositories. Seed 7264343929342672114.
People made 21,243 operations. The first vessel made 20,000 more, the moved directory had 50,000 files, and the model 100 MB: a tenth, a tenth and a thirtieth of the firm's, since one machine holds 60 copies.

**Every site had the last save of every file, and all 60 nodes had one digest.** There were 7 conflict copies, all expected. No call failed, and no node crashed.

| Catch-up | Days away | Seconds | MB down | MB up |
|---|---|---|---|---|
| The first vessel, geostationary | 21 | 152 | 34.5 | 19.3 |
| Geostationary | 3 | 32, 38 | 6.6, 7.7 | 0.9, 1.1 |
| Low orbit | 3 | 7.5, 8.4, 15 | 5.3 to 6.1 | 1.1 to 2.1 |
| Port | 3 | 8.3, 9.0, 13 | 5.1 to 5.7 | 1.0 to 1.8 |
| The primary | 3 | 42 | 10.0 | 26.2 |

The clock runs until the site and all 14 offices have each other's earlier saves, committed. No floor is computed. The geostationary links were 80 to 91% full.

| | Median | p99 | Slowest |
|---|---|---|---|
| A small save, to a vessel that stays in touch | 1.9 s | 21 s | 33 s |
| From it | 2.1 s | 22 s | 22 s |
| A local operation, such as a whole AutoCAD save | 34 ms | 332 ms | 2.4 s |
| Opening and reading a file | 2.2 ms | 28 ms | 95 ms |

**Freshness misses its 10 s at p99.** The run does not record when the slow notes were saved, so that was not traced. The local times were taken with every core busy, and say little about a quiet site.

Each site received 57 to 73 MB, and the first vessel 38. The primary sent 302 MB, the other offices 4.5 to 116, and the vessels 3.9 to 56.
In 535 s all nodes used 7,400 s of processor: the primary's busiest 409, another site's busiest 147 to 233, and nearly all the others 66 to 109.

| The mean node, and the highest | At first | Week 1 | Week 2 | Week 3 | The end, day 36 | At rest |
|---|---|---|---|---|---|---|
| Memory, MB | 399, 810 | 317, 859 | 390, 773 | 441, 1,231 | 525, 1,299 | 467, 931 |
| Rows, MB | 73, 79 | 32, 97 | 44, 120 | 56, 113 | 42, 125 | 42, 125 |
| Content, MB | 265, 265 | 310, 336 | 345, 426 | 387, 426 | 470, 482 | 462, 482 |
| Commits kept, the mean | 1,885 | 9,769 | 17,548 | 28,542 | 1,226 | 82 |
| Threads | 84, 112 | 83, 122 | 84, 122 | 88, 131 | 84, 113 | 79, 101 |
| Open files | 65, 99 | 94, 191 | 85, 191 | 82, 136 | 80, 95 | 80, 92 |

The log grows while a vessel is away, as it must, and goes once that is back. **The report says that memory and content still grow.** Ten minutes cannot show the bound of either:

- The primary's busiest node reached 1,612 MB during the long return, and gave 680 back. What that memory held was not profiled. The caches take longer than this to fill: see below.
- The tree itself grows, and a pack is rewritten only when half of it is waste. I did not measure the two shares. In `soak`, whose tree does not grow, packs stayed under 70 MB through 1.4 million saves.

A lighter month at bd1f0c51 also had every save at every site, in under five minutes:
`--day-seconds 4 --daily 120 --users 1200 --operations 2000 --moved-files 5000 --model-megabytes 20 --real-megabytes 2`. Its small saves crossed within 9.2 s.

## What went wrong on the way

- **The run took 22 minutes, not 12.** Writing the first tree save by save, with 60 nodes following, took 262 s. The primary is now cut off meanwhile, and the lighter run's tree was written and copied in 23 s.
  Reading every file at 20 sites took 442 s, and still does.
- **The moved directory ended in `Quarantine/`.** The benchmarks' tar streams did not describe their upper directories, so the import closed them. The vessel then moved `new` into a closed directory, which
  the office had moved into `new`. [The rule](../docs/conflicts.md) for that loop sets `new` aside, with all that is in it. Nothing is lost, but one of its records says that the office moved `new`, which it had only made.
  `big-move` failed in the same way, unnoticed. The streams now describe those directories.

## What fills a node's memory

In [an hour's soak](crowds.md#memory) a node grew from 200 to 470 MB and did not stop. It is the block cache of the rows' store, filling slowly. Three runs of `soak`, each on two sites of one node, in MB resident at the office:

| Thousands of saves | 100 to 120 | 200 to 240 | 330 to 360 | 660 | 990 | 1,210 | 1,320 | 1,430 |
|---|---|---|---|---|---|---|---|---|
| As built, shortly before 51a61d31 | 345 | 438 | 534 | 733 | 895 | 1,010 | 1,057 | 1,061 |
| That cache at 16 MiB, not 512 | 298 | 344 | | | | | | |
| Both stores' caches and memtables at 2 MiB, and the C library's allocator | 185 | 220 | 241 | 269 | | | | |

**It levelled off at 1.07 GB,** after 1.3 million saves. Over the run's last six minutes both nodes stayed between 1,058 and 1,075 MB, where the earlier slope would have added 50. That is a short plateau.

The tables were never over 18 MB, so I had not expected a cache of 512 MiB to fill. But it names a block by its table, each compaction makes new tables, and the old ones' blocks leave only when it is full.
I take it that a block of just over 4 KiB gets 5 from the allocator, which would make the full cache 660 MB.

The third run had a sampling profiler of live allocations. From 240,000 saves to 660,000 the live heap went from 201 to 214 MB, of which 101 are the mount's read buffers.
What grew was the cache of decompressed blobs (30 MB, then flat), and the mount's `Recent` maps and the store's `Hot` rows, all of which have limits. No leak showed.

Nothing was changed. A large tree needs that cache, its size is fixed when the store opens, and [sizing](../docs/sizing.md) allows a node 2 GB.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

That takes the 60 nodes of `topologies/halvard.toml` through 28 days of 15 s. Their 2,400 people, each with a user id, read and save all the time, and a few do most of it.

| Days | What happens |
|---|---|
| 0 to 2 | Sites go to the next release, node by node. Without `--next` they only restart. The first vessel follows after its return, and then the level is raised |
| 0 to 21 | The first vessel is away, makes 20,000 `--operations`, and returns on a geostationary link. An office moves a directory of 50,000 `--moved-files`, while the vessel edits in it and moves its new parent into it |
| 3 to 9, 14 to 20 | Four vessels are away for three days each, and return on all three profiles. An office works in the same folders |
| 12 to 15 | The primary is cut off |
| Every day | An office saves a model of 100 `--model-megabytes` three times. The sites save drawings in turn: made-up ones, or with `--real DIR...` the files of folders and the edits in git repositories |

It reports each catch-up, how soon small saves arrive, local waits, each site's wire bytes, and each node's processor, memory and disk. A figure **still grows** if, after three days of rest,
it is 5% above its value at the start of every week. Then all links are cut, and the run fails unless every site has the last save of every file, byte for byte, and all nodes have one digest.

The month takes about ten minutes, and on a busy machine the check seven more. It needs 32 cores, 35 GB of memory and 40 GB in `TMPDIR`. For less, give a smaller `--topology`, whose last sites are three or more `--vessels`. [The journal](working-month.md) has figures.
