# Parity in the packs of a lone node

At a site of one node, a save that has not left has one copy. A small one rides in the site log, which has a mirror and parity. A larger one had one record for each chunk,
and a bad sector cost the chunk (K10). [A tester refused](verdicts.md) the argument that this is inherent. The figures below are arithmetic, and no time has been measured.

## Options

| Option | Disk | Syncs for a save | |
|---|---|---|---|
| A second copy until the bytes have left | 100% of what is unsent | Two files | A vessel's three weeks take twice the room, and somebody must know when they have left |
| Parity for each blob | 4 KiB each: 25% for the smallest chunk, more once compressed | One | Far too much for small files |
| A file of parity beside each pack | 6.25% | Two files | Its last stripe is rewritten by each save, so a crash can tear it. Seeds, backups and the bucket must learn of it |
| Parity in the pack, padded to a sector and written by each flush | 6.25%, and up to 8 KiB a flush | One | The first design. A flush could fail for room, and a killed node would leave records with none |
| **Parity in the pack, written by each append** | Up to 6.3%, and 4,144 bytes a flush | One | Built: `content/src/parity.rs` |

## What was built

- **No padding.** Parity is taken by the place within a sector, and is 4,096 bytes long wherever it begins. So a byte and its parity are never in one sector. It has a label at each end, for the same reason.
- **Each append ends with the open stripe's seal, and the next writes over it.** A flush only steps past it. So a flush needs no room, and a kill leaves no record bare. The price is 4 KiB more of copying for each append.
- **Only a node that is a majority by itself keeps parity.** Others have neighbours. Every node keeps it from its start until the log has said who votes, and every node mends what has it.
- **Reads, scans and scrubs mend,** from the disk or the bucket. Each sector of the stripe is tried against the stripe's checksum, and the record's own checksum and hash follow.
- **The whole stripe is stored again,** since its parity is spent: by a scrub at once, and otherwise within 30 s. So is one whose seal alone is bad, and what a power cut has left without a seal.
  Writing the sector back in place would be less code, but seeds and backups count on closed packs never changing, and a failed write there would fail the next flush.
- **Room.** A piece that is set aside counts for what fits with its seals, and each unsaved file is charged one more seal. Flushes of other saves can add more, which the overdraft for accepted writes covers.
- **A sweep** counts as waste only what a copy with parity would free. Large chunks have less than a sixteenth, so up to about 2% of a pack can be waste unnoticed.
- Earlier releases step over a seal as over any bytes that are no record, so it needs no level. Their sweep may take it for waste.

A first version lost the stand-ins for chunks that nobody has, which recovery used to find as gaps between records. An old test caught it.

## The old tests

Parity mends the one sector or few bytes that some forty tests damage in order to see what follows a loss. Damaging two sectors blindly would miss now and then, since a seal may lie between them.
So each does the same damage as before, and then `tests/defects/beyond_parity.py` takes the seal from each stripe that was hit.

Two tests of capacity got a disk that is 7 MiB larger: of 120 MiB that one demands, only 116 fitted beside their parity. Stripes of 256 KiB would cost a quarter as much, and were not tried.

## What is left

- Bytes that an earlier release stored, or that were stored while the site had more nodes, get parity only when compaction copies them. So does a save that repeats their chunks. A scrub could store them again, at the cost of rewriting the whole store.
- With the first sector of `identity` or `format` zeroed, the node does not start, and names the file. Each would need a second copy.
- The metadata is made again from the site log while that is whole: the first sector of each of its files was zeroed in turn, and nothing was lost. Once the log has been shortened it cannot be. With a sector of a table zeroed, the node started, and stopped answering when a read met it.
- A scrub on a disk too full to store a stripe again stops with that error.
