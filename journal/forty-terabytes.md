# Looking after 40 TB

**Problem.** 40 TB is about 630 million chunks, 17 million lists and 600,000 packs. Scrub, sweep and the filling of a new node all went in the order of hashes or of files, so each blob cost
a seek. By extrapolation a scrub took 28 days and forgot its place, and the daily sweep read the index about nine times, and every list five times.

**Nothing here was run at 40 TB.** `examples/large.rs` in `content` makes a store with the same shapes of files, and chunks of eight bytes. The largest had 65 million blobs, as 4 TB has, and took 28 minutes to fill.

## Sweep

| Option | Outcome |
|---|---|
| Count references as lists are stored | Rejected on paper. One edit makes a list of 64 children, so catch-up would pay 64 writes to the index for each |
| Count them later, in the sweep | Rejected on paper. A day's turnover of 0.5% is over 6 million random updates of 30 GB, ten minutes on an SSD and a day on a spinning disk. The tree must be walked anyway, and one wrong count loses a file |
| Note which packs refer to which | Rejected on paper. Compaction and repair move blobs, and the notes would have to follow them through every crash |
| Go on marking, but never seek, and only when enough has been deleted | Chosen |

What is kept from one sweep to the next is each list's children. That follows from the list's name, so no crash, old disk or snapshot can make it false. All else is read afresh from the rows and the index.

With 0.5% deleted, on a loaded machine and a disk in memory. Processor seconds of the whole program, one run each:

| | 6.5 million blobs | 65 million |
|---|---|---|
| Before (990073be) | 22 to 25 | 288 |
| Lists gathered in one reading of the index; marks by prefix | 15 | 175 |
| With the last sweep's outlines (531 MB at 65 million) | 12 | 104 to 133 |
| Put off, since too little was deleted (time on the clock, without the tree's walk) | | 0.9 |

A disk in memory hides what outlines are for: they turn 85 million seeks at 40 TB into 5 GB that are read in order. The profile is now flat: a fifth is cache misses in the marks, and most of the rest is fjall's iterator.

**Inferred for 40 TB:** three readings of the index, some 23 minutes of processor time, so six minutes on four threads, and the walk of the tree. The roofline is 95 GB of sequential reads, under a minute on NVMe.
Only the first sweep reads every list. A restart keeps its outlines, but the rest of a sweep begins again.

**So reclaiming costs what was deleted only over time.** A disk with room is swept once for each hundredth that is deleted. A save on a full one still waits for a whole sweep.

**Saves meanwhile.** A sweep shut out all pins while it wrote to the index. Now only a pin on one of the blobs being removed waits. With 5% deleted, the p99 of a small save in memory went from 6.7, 17.8 and 0.21 ms
to 0.11, 3.9 and 0.09, in turn on a loaded machine. It is 0.09 when nothing else runs.

**Tests.** `reclaim/tests.rs` shrinks the limits, and puts back old disks, loses the index, spoils outlines and saves during sweeps; 60 seeds held. Of three planted bugs they caught two: an unchecked outline, and trust in a gathering
that had overflowed. The third, no second look at the pins before a removal, got a test of its own.

## Scrub

Asking the index about each record would be a seek for each 64 KB. So the packs and the index are each read in order, and joined by the few stretches that were bad. The price is that damage gets its name only at the end.
An entry that points to the wrong place in a sound pack, with a good checksum of its own, is found only if it is the one sampled.

| On a loaded machine | Before | Now | `dd iflag=direct` |
|---|---|---|---|
| 2,000 MB on a virtual SSD, not cached, s | 2.9 to 3.1 | 1.8 to 2.3 | 1.2 to 1.7 |
| A synced save's p99 meanwhile, ms (5.7 to 9.9 without) | 5.9 to 9.9 | 6.1 to 8.2 | |
| 6.5 million tiny blobs in memory, s | 45 | 4.7 | |

**Inferred for 40 TB:** `hawser verify` takes some eleven hours on such a disk. In the background it is paced to four days.

## A new node

Copying the files themselves would need the neighbour's numbers, since checksums cover a record's place, and its index. So pieces of packs come as blobs, and are checked and stored like any others. Waste comes along: to leave it out would cost the neighbour a seek for each blob.
If that neighbour stays silent for five tries, or keeps its packs in a bucket, or the disk would have under a tenth to spare, the node goes on file by file.

1,100 MiB in files of 256 KiB, from the start to a vote, in a debug build on a loaded machine: 12.4 to 12.6 s file by file, which rests half of the time, and 4.2 to 4.9 s by packs. The neighbour's disk had 11,900 reads and 2,550.
At that rate 40 TB take under two days, so a quiet release build should do better, and a gigabit network cannot do it in under four. Saves during a fill were not timed.

The story failed in most runs at first. I blamed the neighbours' roles, which a new node does not know at once. The cause was the story's disk, which had room for 160 packs and not for 161.

## Directories

Moving an older release's packs would have needed room and care at the first start. They stay, and go as they are compacted. A bucket's keys are unchanged.
