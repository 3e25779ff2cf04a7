# Where a catch-up's bytes go

## The problem

The standard catch-up took 1.35 times the floor, with the link idle for 18 s. We guessed at the log's hashes and at the requests.

The idle time was mostly the machine: with more processor to itself, the same code took 194.8 s (1.27), and the link was idle for under 6.
So bytes are all that is left. We logged every message and parcel of one run (`catch-up --seed 1`, floor 38.29 MB), and kept the deltas to
try compressors on. The machine was shared and overloaded, so processor times here are rough.

| MB to the vessel | Before, at d475e33 | After, at 7d51287 |
|---|---|---|
| Content | 41.35 | 39.74 |
| The log | 2.75 | 2.64 |
| (of which the backlog's hashes and signatures; its other fields; saves made meanwhile) | (1.60; 0.74; 0.41) | |
| Requests for the vessel's own content | 0.65 | 0.44 |
| Headers and acknowledgements | 2.52 | 2.22 |
| On the wire | 47.27 | 45.04 |
| Seconds, and the ratio | 194.8, 1.27 | **183.7, 1.20** |

The guess was wrong. The hashes cost 1.6 MB and the requests 0.65, but **content was 3 MB over the floor**, for two reasons.

## What we changed

**Text and noise in separate streams.** A zstd block has one Huffman table, and a block that is half noise gets a flat one. On the kept deltas:

| | MB | Processor, s |
|---|---|---|
| One stream, level 17 | 29.56 | 16.1 |
| Outlines, text at level 17, and noise at level 1 with long matches | 0.27 + 10.37 + 17.37 = **28.01** | 13.2 |
| The text at level 3, 9, 13, 16, 19 | 12.52, 11.26, 10.99, 10.34, 10.28 | 0.7, 1.3, 5.7, 13.7, 16.4 |

Whether a blob is noise is known for free: the store could not compress it.

**A backlog in the order in which it was saved.** An AutoCAD save leaves a drawing and a backup with nearly the same new bytes, and 2.0 MB
of the noise was such repeats. Files were fetched by id, so the two were far apart, and blobs of over 16 KiB bypassed the stream. A window
over the whole backlog would find them, but must grow with it: 32 MB here, and 1 GB at full size, for each link at both ends. Saving order
puts them side by side, and 4 MB is enough.

**Asking late.** 8,192 files used to be asked for as soon as they were announced, while the log still filled the link. The busiest were
superseded before their turn, and came twice. Now a few seconds' worth is asked for.

**Fewer, larger batches to a vessel.** People go on saving, and each lone entry had a signature and a packet to itself.
They are now gathered for 300 ms, after the first.

## Designs that we passed over

**PPMd for the text.** It takes the workload's text from 10.3 MB to 6.6, which alone would bring the ratio near 1.1. But that says more about our
generator, which draws words from a list, than about a ship designer's files. KB, for up to 9 MB of each:

| | zstd 17 | PPMd, order 6 | Order 16 |
|---|---|---|---|
| C++ headers | 940 | 1,042 | 812 |
| Python | 1,531 | 1,484 | 1,352 |
| STEP models | 303 | 341 | 343 |
| IGES models | 235 | 298 | 251 |
| STL meshes | 1,980 | 2,102 | 1,988 |
| BREP models | 1,338 | 1,762 | 1,516 |
| Programs | 1,355 | 2,097 | 3,047 |

It loses on every CAD format, and costs the receiver as much time as the sender. It would only have flattered the benchmark.

**Leaving out a hash that the receiver can compute.** This was worked out, not built. Only the final version of each file has its bytes sent, so under
half of the hashes could go: about 0.75 MB, or 2% of the floor. But a hash is under its entry's signature, so no entry could be checked before its
bytes had come, nor any entry after it. A fresh save would wait for the whole backlog, and a cut would lose all since the last signature.

**No requests: the sender pushes the net change.** Also not built. Requests travel against their content, so the heavier direction carries
only the lighter one's: 0.44 MB, or 1.1%. They are what lets any peer carry on after a cut, and what spares bytes that the receiver has under
another name. When both directions are equally heavy they cost about 4%, and the first thing to try then is a shorter request.

**Larger packets.** 1,472 bytes in place of 1,350 would gain 0.4%, and cost a probe each way on every new link.

## What is left

Content is still 1.4 MB over the floor. We believe that part is versions which were asked for before the log had all arrived, and part the
1,500 saves made meanwhile, which the floor leaves out. We did not split it. The link idles for 3.5 s: connecting, and the last answer.

Level 17 takes 15% of a core for each 2 Mbit/s. At 20 Mbit/s one thread cannot keep up, and sends part of the text at level 9, which costs up
to 0.9 MB in 45.

## Six vessels

The first run of six together took some 800 s on an overloaded machine. Shore sent half of what it should have.
It took six vessels that were all waiting as a sign that its own link was the bottleneck, and referred each to the first, over that one's 2 Mbit/s.
Now a site ashore refers small files only to other sites ashore. And a vessel leaves another's files until the primary has them, as long as it
has the primary's own to fetch, so that each vessel sends its work once. On seven quiet cores, that took 374 s, or 1.23 floors.
The two runs differ in their load too, so not all of the gain is ours.
