# The metadata store

fjall 3.1, an LSM store in Rust. RocksDB needs libclang and a long C++ build, LMDB has no checksums, and redb is reported to be several
times larger on disk. We measured none of those; the interface is two calls, so another can be tried behind it.

## Decisions

- **No sync.** The site log is the write-ahead log. Each batch carries its log position, and the store must be synced only before the log
  is purged. A [checkpoint](site-log.md#checkpoints) each second keeps restarts short.
- **One keyspace**, with the table as the first byte of the key, so that all tables reach the disk together.
- **Only the writer takes snapshots**, between batches, and readers share them. Fjall also advances its visible sequence number when
  a compaction ends, and we did not want to rely on that never happening in the middle of a batch.
- **Four small tables are also kept in memory.** Drafts and their deadlines are queues, and a scan from the head of a queue steps over
  every row that was deleted since the last compaction. This is reasoned, not measured. The other queues (tentative operations,
  incoming files) are unbounded and stay on disk, so they still pay that.
- **Generations.** Being sent all rows starts a new directory, so readers finish on the old one and nothing is deleted row by row.

## Damage and full disks

A test removes, truncates and flips bits in each file, and requires either an error or a prefix of the commits. It found that fjall
opens happily without its journal, and then shows rows that match no commit. We now check for that file ourselves. With that,
60 faults in each file passed; the test keeps 8.

Tables of up to 32 MiB are read through at start. In a larger store damage is found by the read that meets it, and the node stops and
refills at its next start. Not covered: fjall takes damage in a journal for its end. In the newest journal that is a prefix. In an
older one, which exists only until the next flush, it would leave a gap that we cannot see.

After one failed write fjall refuses all others until it is reopened, and it cannot be reopened while anyone reads. The first version
stopped the node. Now it waits for room and opens a copy that shares the tables by hard link.

## Size

Eight million files, in directories of 100, made through the replica in one process at a primary. One run, `opt-level = 2`, on a
shared machine with a load average above 100, so the times are upper bounds.

| | |
|---|---|
| Memory while writing | 117 MB at one million files, 193 MB at eight |
| Memory after a million random lookups | 644 MB, of which the cache is bounded at 537 |
| Time to write each million | 111 to 155 s, with no trend; the worst batch of 100 took 1.2 s |
| Disk | 2,223 MiB, or 291 bytes a file. Before compression nearly half is the entry and commit logs |
| Opening after `kill -9` | 3.6 s |
| Two lookups by name, at random | p50 99 µs, p99 270 µs (51 and 106 µs at one million files) |

That was one entry for each file. [Thirty million](thirty-million.md) were measured later, through a real node.
