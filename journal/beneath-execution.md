# What a replay costs after and beneath execution

## The problem

In [a long catch-up](where-the-time-goes.md), `lacking_after` was 41% of a follower and 14% of the leader, reading rows 29% of the leader, and each entry of 40 bytes wrote 6.5 kB.

All figures here are for the vessel in `hawser-bench replay --nodes 3 --shore 400000 --vessel 40000`, with disks in memory. The six nodes' digests were equal after every run.

## What one entry writes and reads

Counted in the store, with 200,000 files: 466,000 entries in 774 commits.

| Table | Rows written | Bytes | Reads that reach fjall |
|---|---|---|---|
| `Objects` | 1.22 | 353 | 2.8 |
| `Log`, `Commits` | 0.03 | 150 | |
| `Versions` | 0.75 | 93 | 0.3 |
| `Names`, `Inodes`, `Listed` | 2.83 | 78 | 1.7 |
| `Bases`, `Pending` | 0.44 | 32 | 0.2 |
| `Stamps` | 0.67 | 15 | |
| `Incoming` | 1.01 | 13 | |
| `Former`, for landing times | 0.40 | 13 | 0.4, all absent |
| `Locked` | 0.12 | 4 | 2.0, nearly all absent |
| All, with the rest | 7.7 | 770 | 7.4 |

A follower writes 3,000 bytes for that: 930 to the store's journal, which adds 21 to a row; 550 to the site log, and as many zeros before them; and the other 950 in flushes and compactions.
The leader's count has 840 more, which it sends to its followers. Only compaction grows with the tree.

**So no setting of the store can reach 700.** The rows alone are more, and are written three times. It needs fewer rows: one state of an object for each batch, and one landing.

## What was tried

**Contents from the outcome's rows.** The plan was to add the landed ids to the outcome. That is 40 bytes more for each, needs level 6, and leaves the old way in place below it.
But the outcome has each changed record whole. A node now keeps a copy of those rows for a second, decodes the last of each object, and reads the tree only for a content that it lacks.
No format changes. In one run each, on a loaded machine, a follower's processor time fell from 54 s to 31, and the leader's from 134 to 115. `lacking_after` went from 50% of a follower's samples to 8%.

**The store,** on top of that. The three ran side by side on eight cores each of a quiet machine, three times, with 250,000 files. Each figure is the median, with the range.

| | Seconds | Leader, s | Its executing thread | A follower, s | It writes, MB | Leader's peak, MB |
|---|---|---|---|---|---|---|
| Before | 38.1 (35.2 to 40.5) | 127 (118 to 133) | 22.4 | 27 | 1,418 | 1,122 |
| **A row cache that grows eightfold, and a filter for `Locked`** | 35.4 (33.8 to 38.9) | 116 (112 to 124) | 19.6 | 27 | 1,418 | 1,213 |
| And compacting after 8 tables, of 32 MB, with hashed blocks | 35.0 (34.4 to 37.9) | 114 (111 to 120) | 19.9 | 24 | 1,200 | 1,072 |
| The second, with thin LTO | 34.2 (34.0 to 35.4) | 114 (113 to 117) | 19.5 | 25 | 1,418 | 1,221 |

- **The cache and the filter were kept.** The ranges overlap, but they beat the run beside them six times of six, by 4 to 8% of the leader's time. They were not timed apart. We had expected 15%.
  They cost up to 100 MB in a busy leader, and a scan of `Locked` at each start.
- **Later compaction was not kept.** It spares a follower 15% of its bytes, and the replay no time. It would also leave twice as many dead rows on a nearly full disk, which was not tested. Fjall keeps these settings from a store's first day, so only new nodes would gain.
- **Thin LTO was not kept:** its gain is within the range of the runs without it, also in an import.
- Reusing the site log's files would spare the zeros. But those are how a torn write is told from damage.

**Records of unread work were left as they are.** Each has an entry of its own, ahead of its save's. We made it the first operation of the save's entry, wherever that is sealed at once.
A test that counted entries still found two: a program's ordinary save is held until the file is released, and its record is logged when the bytes are saved. So this would mostly help the benchmark, whose saves are one call each.
To help others, the draft would have to carry the record through every way in which a draft can end. The operation and its rows would remain even then.

## What is left

The threads that share execution use 58 of the leader's 116 s, and the executing one 20. All that a follower does is 27 s, and the largest parts are flushing and compacting, with 10.

[The import](import-and-order.md) has not been made faster. Its lists of newcomers are a random row for each of its first 262,144 files. Listing them in one row for each entry would make every delete of the next ten minutes read all of those.
