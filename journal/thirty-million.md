# Thirty million files

The targets: 250 bytes of metadata a file, 2 GB of memory, back within 5 s of `kill -9`, and no slower than at 300,000.
[first-figures.md](first-figures.md#thirty-million-files) has the results. Times here are from a machine with a load of
130 to 340 on 32 cores.

## A tree that is fair, and fits

Thirty million real contents would not fit the disk, so the old files share 65,536 small ones. Neighbours never share, or their hashes
would compress away and flatter us. Names, owners and times vary too. Times are whole seconds, which saves a few bytes a file. So the rows
are those of a real tree, and the content index is not: it has 65,536 entries where 40 TB would need some 600 million.

## The format did not have to change

We had measured 291 bytes a file, and planned a tighter encoding. That guess was wrong for the case that matters. The 291 was for one
entry a file, each with two chain hashes. An import puts a folder's files in one entry, and came to 219. Saves cost more, and nothing is
ever dropped: a million operations added about 300 bytes each. A tree that is worked on for long enough passes any bound until logs are truncated.

## Import

Files a second, from a tar stream, on one node:

| | | |
|---|---|---|
| At first | 14,600 | 600,000 files |
| Three stages side by side; each file indexed once; a lone node does not look for missing bytes | 28,200 | 1.5 million |
| With mimalloc, and a larger share of the processors | 48,600 and 39,000 | 30 million, two runs |
| With large commits written behind, and [hot rows](#reads) | 52,300 | 30 million |

- A third of the time went to checking that the node held the bytes of what had just changed, though a node that is alone could fetch none.
- A file was stored as incoming, and then again as landed, which left a tombstone. It now lands before its entry is made.
- A command carries up to 2,048 files while nobody else works at the site, and 256 as soon as anybody does.
- We then blamed the pipe, and `fsync`. Both were wrong: the pipe was full, and flushes took 7% of the time. The node's threads were
  waiting for a processor 70 to 80% of the time.

Executing is about 12 µs a file on one thread, so this design ends near 80,000 a second. A real import is bound by its bytes long before that.

With compaction, the node writes each byte of rows about 8 times at 8 million files, and 9 times at 30 million. Tables of 16 MiB instead of 64 wrote
1,554 bytes a file instead of 1,869, at the same speed (35,400 and 34,600 a second). That was too little to pay a further level on every
read for. A keyspace for each table would turn most of it into moves, but a damaged journal could then leave tables at different commits. Not tried.

## Reads

While a million saves were made, 41% of the node's time was reading rows, most of them the directories on each path. In an LSM store an
old row is the dearest, since it lies below every level. `store/src/hot.rs` now keeps the rows last read, for all snapshots: each slot
notes the last commit that touched it, so it is clear which snapshots may use it. `hawser-bench sizes`, medians in ms, one run of each:

| | Before, 200,000 files | 30 million | After, 200,000 | 30 million |
|---|---|---|---|---|
| A file read for the first time | 1.66 | 3.44 | 1.28 | 2.41 |
| The same again | 1.04 | 1.28 | 0.74 | 0.76 |
| A 16 KB save beside it | 3.73 | 4.05 | 3.25 | 3.30 |

"Before" is a5866bf, which also lacks a few changes to replay; a second run of it gave 1.83 and 3.14, 1.07 and 1.30, 3.99 and 4.35. It costs up to 36 MB, and a hash and a lock for each row written.

**The first read misses the target of 1.2 times.** The small tree is all in memory after a moment. In the large one, a file that nobody has
touched needs a block each of names, inodes and objects, and the part of the filter and index above each. The machine was short of memory, so
we believe that many of those came from the disk, but did not count them. Pinning all filters and indexes would spare two reads in three, for an
estimated 200 MB that every start would have to read. Not tried.

## What else we met

- **One rename at a time.** Shore's million operations ran at 1,300 a second, whether on 7 cores or 32. Sixty of 160 clients were waiting in
  the kernel, which admits one rename between directories to a mount at a time. Each holds that lock for a round of the site log.
- **`hawser status` does not depend on the tree.** Of its 15 ms, most is starting the program.
- **A restart just after the catch-up took 7.5 to 8.2 s,** at both nodes in both runs, against at most 3.4 s before it. Five seconds of that came after the
  node led, and we blamed the tombstones of a million queue rows. But the benchmark had just read every file, and whoever detaches a dead mount
  waits while the kernel frees its cache. With 200,000 files read, that step took 0.95 s, and with none 0.006. Another thread now does the waiting: 0.001 s.
- **The machine ran out of memory** 90 s into the first run at 20 Mbit/s, and the kernel killed the benchmark, which keeps 5 GB of expected bytes.
  Until then that run had used about half of the link, with the processors and the disk overloaded by other work.
- **We lost the first tree.** The program was rebuilt while the import ran, a row had changed shape meanwhile, and the restart that the
  benchmark makes panicked. A row that changes shape needs a new version, which a node would refuse cleanly; before a first release we have not been giving one.
