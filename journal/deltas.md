# Sending only what changed

## The problem

Chunks alone make a 4 KiB overwrite cost one or two whole chunks. 1,000 of them in a 1 GB file make 111 MB of new blobs, for
4.1 MB of change. Smaller chunks would not close that gap, and 40 TB already needs 500 million of them.

## How the two ends find a base

rsync's receiver sends a signature of its whole file. We can do without, because both ends usually hold the old version and
can name it by its hash. The receiver sees from a new list which children it already has, finds those in its old version,
and so knows where the missing ones between them probably came from. It names those ranges in its ask, and the sender reads the
same bytes. Lists are sent the same way, against the old lists over those ranges.

We thought of sending one script of copies and inserts for the whole file, with no lists at all. It is a little smaller, but
nothing in it can be checked until the end, so it could not be resumed from another peer, or passed on while it arrives.

If the sender has reclaimed the old version, it sends whole blobs. That is why nothing is reclaimed while there is room.

## zstd's patches, or our own

We expected to use zstd with the old bytes as a prefix. But then each blob is a frame of its own, and its new bytes cannot be
compressed together with those of other files. We tried both on real edits: the 1,778 files (37.1 MB) that differ between two
releases of each of 75 Rust crates.

| | Bytes |
|---|---|
| each file whole, zstd 3 | 8,065,056 |
| each file as a zstd 19 patch | 1,215,703 |
| copies and inserts, all in one zstd 17 stream, least match 12 bytes | 868,655 |
| the same, least match 16 / 24 / **40** / 64 / 100 | 788,350 / 708,193 / **678,780** / 692,144 / 713,676 |
| everything as one zstd 19 patch, which needs it all at once | 558,936 |

We had guessed 24. Short matches are better left to the compressor.

## Chunk size

A file of 1 GB of noise, with 1,000 overwrites of 4 KiB. Least and most are a quarter and four times the average.

| Average | Blobs in 1 GB | So in 40 TB | Written locally | Asks | Delta |
|---|---|---|---|---|---|
| 16 KiB | 50,981 | 2,000 million | 34 MB | 1,952 | 4.19 MB |
| **64 KiB** | 12,742 | 510 million | 111 MB | 1,338 | 4.16 MB |
| 256 KiB | 3,155 | 130 million | 401 MB | 1,060 | 6.57 MB |

With deltas, smaller chunks save nothing on the wire; they only trade local writes against the index. The last delta is
unfair to large chunks, since the limits on a hint were not raised with them. But a chunk of up to 1 MiB would also hold a
2 Mbit/s link for four seconds.

## How hard to compress

27 MB of meshes are 6.28 MB as stored chunks, 4.91 MB as one stream at level 9 (39 MB/s) and 4.45 MB at level 17 (3.3 MB/s,
on a busy machine). Level 17 keeps up with a vessel's link and not with an office's. So the sender measures whether the link
keeps it waiting, and steps down when it does not.

At first it stepped straight from level 17 to stored chunks. On a loaded machine a new source tree then cost 2.14 MB on the
wire; with level 9 in between, 1.65 MB (`hawser-bench edits`, one run each).
