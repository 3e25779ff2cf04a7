# The content store: a tree of chunks for each file, in packs

## The problem

Entries name a file's bytes by a hash, and the tree merges files whose hashes are equal. So equal bytes need equal ids
however they were written. But one hash over all the bytes would make a 4 KiB edit of a 3 GB file read 3 GB, and so would a
flat list of chunks, in miniature: 48,000 entries to rewrite and send for every save.

## What we do

Chunks are cut by FastCDC (16 KiB least, 64 KiB average, 256 KiB most). The list of chunks is cut the same way, by the
children's hashes (4, 64, 256), level after level. Every cut depends only on what is near it, so the tree is a function
of the bytes, and an edit can take the old subtrees unread once its cuts fall in step with the old ones.

Measured with `cargo run -p hawser-content --example measure`, test profile, one run, on a shared machine (load about 3):

| | |
|---|---|
| write 3,000 MB, incompressible, and flush | 10.2 s |
| read it back | 1.9 s |
| overwrite 1, 10, 1,000 ranges of 4 KiB, and flush | 4.8 ms, 9.2 ms, 538 ms |
| write 100,000 files of 1 KB, one flush | 1.1 s |
| peak memory of the whole run, with a 64 MiB cache | 165 MB |

## Chunk size, built three ways

Small chunks make an edit cheap to write, and large ones make the index small. The average was 64 KiB by argument until we built
256 KiB (ac25001) and 16 KiB (7d37140), each with its least and most scaled alike. One run of each, on a very busy machine:
`hawser-bench --seed 7 large-file --megabytes 1000 --ways in-place`, `--seed 7 edits`, and `sequential` on cores of its own.

| | 16 KiB | **64 KiB** | 256 KiB |
|---|---|---|---|
| Wire KB: 1,000 scattered overwrites (target 4,979) | 4,519 | 4,470 | **5,371** |
| 1 MB inserted; appended (target 1,264) | 1,080; 1,068 | 1,063; 1,057 | 1,061; **1,580** |
| Three lines of each of ten meshes | 25.1 | 9.1 | 9.6 |
| Those meshes, new | 5,594 | 5,609 | 6,262 |
| Five ranges of 3 GB saved in place: median, worst of 200, ms | 11, 56 | 11, 29 | 18, 65 |
| 1,000 ranges saved in place, s | 1.0 | 1.4 | 10.3 |
| 3 GB written; written again unchanged, MB/s | 686; 483 | 622; 680 | 603; 707 |
| *Inferred for 40 TB:* chunks, millions | 2,400 | 610 | 150 |
| The index, at the measured 47 bytes a blob, GB | 115 | 29 | 7 |
| Dead chunks that a sweep's 256 MiB of marks keep by mistake | 96% | 21% | 0.4% |

I expected small chunks to win on the wire. They gain nothing, because a changed chunk travels as a delta anyway, and their longer
lists cost a little. Large chunks missed two wire targets. I did not find out why; a delta that is searched for in a larger chunk,
and a last request that is sent twice, are guesses. So 64 KiB stays: it is the largest that met every target, and its index is 0.07% of the data.

## An index of hundreds of millions

`hawser-bench blobs` fills a store with tiny blobs, kills it, and opens it again. [The figures](first-figures.md#the-content-store-at-scale)
go to 30 million; nothing was run at 610 million.

- **The index collapsed at about a million blobs**, and no test had that many. The first run did not reach 8 million in 170 s; it had
  about 2 million. Three quarters of its time went into reading and checksumming a table's 2 MB Bloom filter, which was too large to be
  cached, again for every lookup. With filters and indexes in small parts, 8 million took 48 s.
- **Marks were a hash set**, an estimated 5 to 10 GB at 40 TB. They are now two Bloom filters of at most 320 MiB together. A false mark
  is harmless on a chunk, but a list that is kept must keep its children. So the sweep goes level by level from the top, and whatever it
  keeps, rightly or not, marks its children. That also did away with the set of visited lists and with the queue of new pins. The price is
  one pass over the index for each level. Sorting marks on disk would be exact, but needs gigabytes just when the disk is full.
- **Filling 30 million took 395 MB**, against 110 for 8 million: small files did not wait for an index that was busy compacting. Now 140.
- **Indexing left the path of a save.** A thread does it every 4 MiB, 4,096 blobs or 30 s. That broke repair: a record that was damaged
  before it was indexed is skipped at the next start, and its file was then *missing*, which nothing asked another site for. A fleet test
  caught it. The hole was there before, for an index made again from damaged packs. A read that no node can answer now counts as damage.

## Choices made by argument, not by measurement

- **A list is stored only after its children.** The other way is to store lists as they arrive, with a flag for "complete".
  The flag would have to be right across crashes, repairs and reclaiming. The rule needs nothing stored, and makes "do we
  hold this file?" one lookup. Its price is that an interrupted transfer asks again for the lists on its path.
- **The index is never flushed for a save.** An entry goes in only after its record is durable, with the position up to
  which the packs are indexed. After a crash the rest is read from the packs. So a save costs one flush, and a damaged index
  is simply made again.
- **Mark and sweep, not reference counts.** Counts would have to change atomically with the tree, which is in another
  database. One missed increment loses a file for good. Marking starts afresh each time.
- **Holes are not a separate kind of node.** Then a hole and written zeros would have different ids. Instead the subtrees
  that zeros make are computed once, known to every node, and never stored.

## What surprised us

- FastCDC's cut depends on bytes *after* it: it hashes the first byte of the next chunk, and takes bytes in pairs. Reusing
  an old chunk because "its own bytes are unchanged" gives a wrong id when an edit starts exactly at a cut. We saw this in the
  library's source; random edits would hit it about once in 30,000. A test now edits around every cut.
- Deduplication can lose a save: if the old copy of a chunk has rotted unnoticed, a new save of the same bytes would rest on
  it. So a hit reads the record and checks it first.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### On a node's disk

A file is cut into **chunks** of about 64 KiB where its bytes say so. The chunks are named in **lists**, and those in further
lists, up to one at the top whose hash is the file's id. Chunks and lists are both **blobs**. A file of up to 16 KiB is always
one blob, and its id is what `b3sum` prints.

- Equal bytes have equal ids, and equal chunks are stored once, within a file and between files.
- An edit makes new blobs only around itself. Runs of zeros take no space, whether they were written or are holes.
- Blobs are compressed with zstd, and appended to **packs** in `content/packs/` with a checksum each. After the first 4,096 packs, each 4,096 have a directory under it.
- `content/index/` says where each blob is. If it is damaged or deleted, the node makes it again from the packs.
  A file in which a start finds a bad record is fetched from the site's other nodes before this one counts as whole. If none has it, the rest of it stays readable.
  A pack with a sector that cannot be read at a start gets an `.unread` file. It is then never reclaimed, and each start tries it again.
- `content/outlines/` and `content/bookmarks/` only save time, and may be deleted. The first takes about 0.015% of a store that has over a million blobs.

With [`--bucket`](../docs/content.md#content-in-an-s3-cluster), each closed pack is copied to an S3 bucket and read back, and then an empty
`.remote` file takes its place. Old versions then give way only if the bucket takes no more. At each start the node lists its
objects, so that a disk from a backup finds the packs that were written since. If the bucket is down then, and such packs are found later,
it counts as down until the node is restarted, and the log says so.

Only the disk that the bucket names as its **owner** deletes or replaces objects. It is known by `/etc/machine-id`, the data's path and its
inode. An image of the whole machine has the same, so a disk also stops deleting once it finds a pack that another has written.

A large file is cut, stored and copied to the site's other nodes while it is being written, on several threads. A node that runs as
root also has the kernel read 8 MiB ahead; otherwise large files are mapped more slowly. From Linux 6.6 the kernel
neither caches nor reads ahead, except for mappings.

### Damage

Every read checks the hash, so damage never gives wrong bytes. A node that finds a bad blob takes a good one from another node
of its site, and the read goes on. If the site has none, the read fails with `EIO`, since reads never wait for the wide-area
link; the blob is fetched from another site as soon as one can be reached.

A bad chunk costs only its own part of a file, also when the file is copied to a new node or the index is made again. Before a version from another
site is shown, or called committed, the blobs of it that were here already are read, from a bucket too. While that is down, only the versions that need it wait.

Reclaiming deletes nothing that it cannot read. A pack stays while a damaged blob in it is needed, and while a list that is needed has no good copy,
that node frees no chunks at all. Delete the file that `hawser verify` names if it cannot be repaired.

A **scrub** finds the damage that nobody has met. Each node begins one an hour after it starts, and a week after the last. It reads 16 MiB/s, or as much
as it takes to finish in four days, but for no more than half of the time. After a restart it goes on where it was.
[`hawser verify`](../docs/runbooks/damage.md#finding-damage) runs one on every node of a site, at full speed. It checks, in this order:

| What | Against | If it is bad |
|---|---|---|
| The site log, and the metadata's tables and the files that list them | Their checksums | It is reported. When that node is restarted, it fetches a good copy from its neighbours. |
| The files `identity` and `format` | Its checksum, and the program's format | It is written again from memory |
| Every blob, of old versions too | Its hash | It is replaced from this node's memory, a neighbour, or else another site |
| Every file that the site shows | The index: is it here at all? | Likewise |

The metadata's journal, which has the latest changes, is checked only at a start. The site log, the tables and the packs are read past the kernel's cache: the packs from end to end,
and then the index. What was bad in them is named and repaired only in that last part.

### Old versions and deleted files

A node keeps the bytes of a version for as long as the tree remembers it: for the fleet's retention (30 days, unless `hawser retention`
says otherwise) after it was replaced or deleted, and longer while a site is away. It keeps only what it has. A version that was
superseded before it crossed the link never came. A node that joins later, or was down, copies the old ones from its neighbours while it has room.

On a disk with plenty of room, a node looks once a day for bytes that nothing names any more. It rewrites the packs that are half waste,
resting three times as long as it works. That spares whatever was written within the retention, such as the parts of a file that is half here.
With a retention of under eight days it looks more often, but for no more than a fifth of the time, and at 30 million files at most every 50 minutes.
With over a million blobs it only walks the tree, until a hundredth of the store may be waste, it has looked 30 times, or it has been restarted.

A new node first copies a neighbour's packs in the order in which they lie, if they are over 1 GiB and fit with room to spare, and goes on from there after a restart.
It then fetches file by file whatever it still lacks.
