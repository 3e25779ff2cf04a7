# Three nodes in port

## The problem

The targets for fast links are for three nodes a site, real disks and people saving. [An early run](content-pipeline.md#in-port) of that took 3.9 floors for text and 8.6 for edits,
the mix was stopped, and saves took 4 to 9 times as long as when quiet.

    hawser-bench --seed 31 fast-links --nodes 3 --people --links port --work text,edits

Times are single runs on a quiet 32-core AMD EPYC. **All nodes of both sites share one virtual ext4 disk.** A † marks six cores of a machine with a load of 100 to 300.

## Rooflines

- **Edits.** 50,000 edits touch nearly every chunk of 2 GB, so each node writes up to 1.8 GB, for a floor of 1.4 s. Three on one disk of 1.1 to 1.4 GB/s need about 3 floors.
  With a disk each, the leader must still send 3.6 GB, which is 2 floors at 10 Gbit/s. **So 1.5 floors need an edit to be stored as an edit.**
- **Text.** Level 3 sends 1.43 floors, and takes all six hands. 1.3 [needs some 25 cores](content-pipeline.md#rooflines).
- **A save** has two rounds, each with a sync, and a sync waits for all that the disk has queued.

## What was wrong

A profile by node† showed each follower on a third of a core during the transfer, and then on one core for as long again.

- Parts went to both followers in step, on the connection that also secures saves.
- At the last part, the followers were asked for the whole file. They pulled all that was still queued for them, 4 MB at a time on one thread, and were sent it as well.
- The leader's one puller thread wrote every chunk, and up to 48 MB gathered for each flush.

Now each follower has its own queue, on the connection for pieces, and a file waits up to 3 s for a majority's queues (`site/src/bytes/share.rs`). A pull hashes on four threads.
Many small files are secured in four requests at once. Chunks are stored where they are rebuilt, and go to the disk a megabyte at a time (`content/src/inflow.rs`).

| | Floor, s | 4847194c | With those |
|---|---|---|---|
| Text, floors | 3.86 | 1.82 | 1.83 |
| Edits, floors | 1.39 | 5.56 | **3.77** |
| of which after the link was done, s | | 5.3 | 1.6 |
| The vessel's processor seconds for them | | 46 | 40 |
| The mix, `--size 0.6` | 4.34 | | 1.36, with 1.16 in bytes |
| 60,000 small files, a second | | | 15,700 |
| Saves at the vessel during text, ms: median; slowest | | 17.5; 49 | 20.3; 57 |
| During edits | | 15.3; 45 | 18.9; 58 |
| When quiet: median; p99 | | 6.4; 8.4 | 6.9; 8.9 |

They went in together, and were not measured apart. The mix in port does not stall: its set-up had taken most of the time that it was given.
A second round had the mix at full size, in 1.34 floors. Edits took 3.75, of which 0.6 were dialling, and the vessel's slowest saves 42 and 33 ms.
Text on one node, with both sites on the same eight cores, took 7.9 s, as it did at d8672704. So we found no regression.
In low orbit, with three nodes and disks in memory†, it took **1.16 floors** at a floor of 40 s. One node took 1.31 at 20 s, where the first two seconds weigh more.

## Saves, which did not gain

Three writers and one small synced write, on such a disk†:

| Each writer | MB/s in all | The small write, ms: median | p90 |
|---|---|---|---|
| Rests | | 0.3 | 1.1 |
| Syncs 24 MB, twice at once, as the store did when it was behind | 1,460 | 5.3 | 88 |
| Syncs each megabyte | 1,110 | 1.2 | 2.9 |
| **Writes each megabyte out, and syncs each fourth** | 1,270 | 2.1 | 4.0 |
| The same, two at once | 1,380 | 3.9 | 7.7 |
| Writes out 256 KB at a time | 1,080 | 0.8 | 2.9 |

A sync for each megabyte would cost a spinning disk most of its speed, so it was not taken. We expected the chosen way to bring saves near quiet, and **it did not**: they are
as slow as before or a little slower, though during edits the disk now has more to do. Saves at shore, which writes nothing, also take twice as long. It is not just the shared disk: in memory, the median during text still went from 5 to 10 and 11 ms, and the slowest took 39.
In low orbit† the median went from 8 to 11 ms, and the p99 from 19 to 32 and 50. No save in any run took over 80 ms, so the limit of 250 is met, and that of 1.5 times is missed.

## What failed, or was not built

- **Topping the link up** with stored blobs whenever level 3 had no parcel ready (28bf51db, which the second round had). The link was fuller, and text took the same 7.06 s, with 1.50 floors in bytes instead of 1.43. It was taken out.
- **Small files as they are stored.** 60,000 took 3.4 s after dialling instead of 3.5, with 55% more bytes. It spared the sender over half of its processor time, and the receiver an eighth.
- **A longer time slice for busy threads** (`sched_setattr`), so that a waking thread may preempt them. A chain of 30 wake-ups beside six spinning threads† had a p90 of 5.7 and 6.1 ms, against 6.8 and 5.2.
  `SCHED_IDLE` gave 3.6, but such a thread can stand still for seconds with a parcel in its hands.
- **Link-time optimisation**, since the profiles of the log and of small files are flat and full of small calls between crates. With `lto = "thin"` the log went at 21,300 entries a second
  against 21,200, and small files took 14.0 processor seconds against 14.1. That was one node on eight cores, and a disk.
- **Storing a delta as a delta.** Reclaiming relies on a blob's children following from its name, and one bad chunk would spoil its successors. Not built.
- **Leaving a chunk uncompressed unless it gains an eighth.** Huffman coding is over a third of the processor time for edits†. But the disk is the limit, and would get a tenth more. Not built.
- **Followers that trust the leader's hash** would save 1.3 s a gigabyte each. But theirs is the only check of what the leader's compressor made.

## The log

`replay --nodes 1 --files 200000 --shore 100000 --vessel 2000` goes at 21,000 entries a second on eight cores, and at 12,900 with `--saving`. **The targets are missed by four to five times.**
It keeps under four cores busy. By the call graph†, reading rows takes 20% of the vessel's time, decoding them 17%, flushing and compacting 9%, and encoding 7%. Landing is about a sixth, with its share of those.
No part is large enough to matter by itself: 100,000 a second need half the work and all eight cores.

The commit "Try other slices, small files as stored, and the log first on any link" has these trials:

| | Entries a second | Saves at the vessel, ms: median | p99 |
|---|---|---|---|
| Nobody saves | 19,700 | | |
| And no content until the log is in | 22,400, and then a second of landing, so later in all | | |
| Slices of 64 entries | 6,200 | 6.7 | 21 |
| **Of 256** | 13,100 | 10.2 | 28 |
| Of 1,024 | 18,500 | 22.8 | 54 |

## Towards ten million operations

The benchmark made its tree call by call, at 250 µs a file, and then copied it. Now it imports the tree while the vessel follows, and lists it on all cores.

    hawser-bench replay --nodes 1 --files 30000000 --shore 10000000 --vessel 200000

| On a disk† | A thirtieth | A tenth |
|---|---|---|
| Making and copying the tree, s | 83 (349 before) | 422, beside tests on the same cores |
| Working apart | 131 | 408 |
| Exchange and replay | 35 | 123 |
| The vessel's processor time for an operation, µs | 212 | 248 |
| Its peak memory; shore's, MB | 1,160; 720 | 1,240; 990 |
| The benchmark's own | 1,300 | 2,200 |
| Disk at both sites, MB | 880 | 1,990 |
| Serves after `kill -9`, s | 4.1 | 4.7 |

Only the time for an operation grows, by a sixth for three times the size, which we put down to the store's caches. On eight quiet cores the thirtieth's three stages took 39, 89 and 15 s.
We expected the full size to take 75 to 100 minutes. At 51a61d31, on eight cores of a loaded machine, it took 145. Importing the 30 million files took 3,503 s, and the vessel had them all 4.4 s later.
Making the ten million operations, on one thread, took 4,189 s.
**Exchange and replay took 990 s, or 10,300 operations a second**, and the digests agreed. The vessel used 3,945 s of processor time, and shore 613.
Their peak memory was 1,428 and 1,289 MB, their disks held 8.8 and 9.4 GB, and they served 4.6 and 6.1 s after `kill -9`.
