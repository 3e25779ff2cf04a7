# Keeping a fast link full

## The problem

Files that do not compress filled any link. All else ran on one thread at each end: one parcel was made at a time, and only once
the link had room for it, and the thread that decides what to fetch also rebuilt, compressed and hashed every chunk.
`hawser-bench fast-links` shows it. Its text is harder than most: chunks as stored are 1.59 times the floor.

Figures marked † were taken on a loaded machine, with both sites on the same eight cores and disks in memory. Trust their bytes
and processor seconds, and not their times. All are single runs.

## Rooflines

One core†, on 16 MB of that text. "Floors" is bytes against `zstd -19 --long`. Headers and losses multiply it by 1.05 to 1.09.

| | Floors | MB/s a core | Cores to fill 20 Mbit/s | 100 | 1,000 |
|---|---|---|---|---|---|
| Level 17 | 1.05 | 1.5 | 6 | 29 | |
| Level 12 | 1.16 | 12 | 0.7 | 3.3 | 33 |
| Level 9 | 1.18 | 19 | 0.4 | 2.0 | 20 |
| Level 6 | 1.23 | 32 | | 1.2 | 12 |
| Level 3 | 1.32 | 73 | | 0.5 | 4.7 |
| Level 2; level 1 | 1.42; 1.62 | 120; 110 | | | 2.7 |
| As stored | 1.59 | none | | | |

- **Text.** Six cores allow about 1.15 to 1.27 floors at 20 Mbit/s, and 1.27 at 100. At 1,000 they allow 1.44, and the receiver needs four more to
  compress chunks for its disk (86 MB/s a core). So 1.3 in port is out of reach for this text, on eight cores.
- **Edits.** 50,000 edits of 4 KiB touch nearly every chunk of 2 GB, and the floor in port is 1.4 s. The sender must unpack both versions. The receiver must
  unpack the old one, and hash, compress, write and read back the new. A gigabyte takes† 1.5 s to unpack, 0.25 to hash, 2.6 to compress and 0.6 to write.
  That is 7 core-seconds at the sender and 11 at the receiver: 1.8 s on six cores, before dialling, five round trips of lists, and the landing.
  What is left to gain is in storing an edit as an edit, and not in the pipeline.
- **Small files.** The receiver spends† 260 µs on each, with a flat profile. Of that, 46 µs are on the one thread that executes the site log, which caps the
  rate at 21,000 a second. Names cost as much as effort does: an ask and a log entry each carry a hash of 32 bytes, beside a floor of 500.

## What was chosen

- **Several makers for a link, each with its own streams** (`crew.rs`). The idle one with the lowest number goes first, so a slow link still has one history.
  Parcels that stand alone would be simpler, but files would no longer compress each other. That was not built.
- **Gears** (`gears.rs`). A link that runs dry is first given blobs as they are stored. That fills it at once, and shows its rate, from which the hardest
  level that can keep up follows. We thought of no gears at all: strong makers running ahead, and a stored blob whenever none is ready. By the table that
  would spend six cores at 100 Mbit/s to gain 10%, where two at level 9 gain 26%.
- **Made ahead is what the link took in the last 150 ms.** So an urgent ask waits about that long for it, at any rate. Fresh small saves have their own maker.
- **Rebuilding in batches** (`rebuild.rs`), of a megabyte of result. The link remembers its asks, so that this needs nothing from the puller.
- **Deltas in haste** (`Delta::in_place`), in all gears but the strongest. One sample finds the offset, and blocks are compared. If a sample of what differs
  turns up elsewhere, the index is made after all.
- **Windows follow what has come in the last second**, from 16 to 256 MiB. We had meant to count bytes on the wire. That needs a guess at each answer's size,
  and would have had a 2 Mbit/s link ask sixteen times as far ahead, for nothing.
- **Compressors by need.** A link's first 48 KiB use level 17 with small tables, and so do not allocate the 16 MB of large ones. Those are freed, at both ends, after a rest.

## What each step gained

At `--size 0.3`†, in floors, with the processor seconds of sender and receiver.

| | Text, 20 | Text, 100 | Text, port | Edits, 20 | Edits, 100 | Edits, port |
|---|---|---|---|---|---|---|
| Before | 1.79 | 2.26 | 5.4 | 1.15 | 2.79 (8.8 + 7.6) | 21.8 (8.6 + 7.3) |
| Makers, gears, haste, rebuilding and windows (a6d47a11) | 1.41 | 1.51 | 3.5 | 1.17 | 1.30 (5.3 + 6.6) | 8.8 (4.4 + 5.9) |
| Each old chunk read once, at a load of 400 | | | | | (4.2 + 5.5) | (3.5 + 4.6) |

The five went in together, and were not measured apart. Nor were securing while landing, and gathering landings.

With all steps, at full size on a quiet machine: one node a site, disks in memory, and eight cores a node in port. Dialling, which took 0.2 to 0.7 s, is included.

| | 20 Mbit/s | 100 | 1,000 |
|---|---|---|---|
| Text | 1.15 | 1.28 | 2.23, at level 3 (see below) |
| Edits | 1.07 | 1.17 | 2.18: 3.0 s for a floor of 1.4 |
| Small files | 1.39 | | 16,400 a second |

With people saving, text at 100 took 1.27, and saves were at 21 and 22 ms at p99, against 12 and 9 when quiet. That misses the limit of 1.5 times, also at the receiver.

At 2 Mbit/s (`catch-up --size quick`, one seed†) the time went from 32.5 to 31.8 s. Bytes to the vessel rose by 0.8%, and from it by 2.4%.

## What failed, and wrong guesses

- **Compressors starved the network.** On a quiet machine, text in port took 3.25 floors and 77 processor seconds at the sender, and saves went from 6 to 43 ms at p99.
  Twelve makers had been counted before the node was confined to eight cores. The link slowed for want of processors, looked full, and so kept its hard gear.
  Now hands are counted for each link, and all compression that is a matter of choice runs at a low priority.
- **The cache did not keep old chunks.** A hint reaches into both neighbours of a chunk. We expected the cache to serve those, but the profile showed each unpacked and
  hashed about twice, at both ends. Now the sender first reads only the chunk in the hint's middle, and the receiver only what the delta copies. Neither hashes it.
- **A gear at level 3**, for a gigabit. It sent 1.44 times the floor and never ran dry, yet took 2.23 floors: something beyond the makers held it back, probably the one task
  that unpacks at the receiver. It came back [with more of those](#in-port).
- **Level 1** was the first choice for the easiest gear. On this text level 2 is as quick, and 12% smaller.
- **The benchmark's cut was too short** at first. The link survived it with the rate of an unshaped one, and lost 30% of what it then sent.

## In port

`--seed 8101 fast-links --links port`, on a quiet 32-core AMD EPYC, with eight cores a node, one node a site and disks in memory. Each is one run.
Dialling took from 0.1 to 1.0 s, so the seconds after it are given too.

| | Text, floors | After dialling, s | Bytes | Edits, floors | After dialling, s |
|---|---|---|---|---|---|
| Each maker's parcels unpacked on their own thread | 1.96 | 7.41 | 1.65 | 2.78 | 2.85 |
| And a gear at level 3, and new chunks not read back before landing | 1.73 | 6.44 | 1.52 | 2.32 | 2.99 |
| **And lists asked for 192 MB ahead, not 48, and three batches for each hand** | 1.73 | 6.60 | 1.51 | 2.28 | 2.40 |
| And no processors spared | 1.87 | 7.12 | 1.52 | 2.32 | 2.69 |

Text now fills the link, so what is left there is its bytes, as the roofline said. Not reading back showed no gain for edits by itself. The deeper queues cost edits some 200 MB at each end.

With `--nodes 3 --people`, and one virtual ext4 disk under all nodes of two such fleets at once:

| | Floors | The link was done after | Saves at p99 against quiet, ms: sender; receiver |
|---|---|---|---|
| Text, in port | 3.90 | 2.1 | 69 to 16; 89 to 13 |
| Edits, in port | 8.62 | 2.1 | 48 to 8; 52 to 9 |
| The mix, in low orbit | 1.59 | 1.6 | 67 to 13; 99 to 11 |

The mix in port was stopped after 125 s, of which 94 were its set-up. So with three nodes the worst gap is after the link: the followers, or the disk that they share.
The leader sent them one megabyte at a time and waited for both. It now has four under way. [The story goes on](port.md).

## Left undone

- A sender cannot tell a slow receiver from a slow link, and answers both by compressing harder.
- Makers use the strongest level that keeps up even where it gains nothing: 84 processor seconds for the edits at 100 Mbit/s.
- Makers take asks in turn, so a large file's chunks reach the receiver's pack shuffled by a few megabytes.
- Each peer's parcels are made anew, and not once for all.
