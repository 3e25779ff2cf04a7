# The files that a start trusts

## The problem

Fjall 3.1 writes a checksum of each keyspace's list of tables into `current`, and its recovery reads only the list's number. With a wrong list it deletes tables as orphans, or passes over
batches as flushed. If `current` is missing, it deletes the keyspace. `crates/lsm/src/check.rs` lists every file, from fjall's and lsm-tree's source, with what checks it.

## A wrong list

| Option | Outcome |
|---|---|
| Refuse it | Right for three nodes, and for the index. But many of the list's bits are harmless, such as those of the tables' own checksums, and a lone node with one of them flipped used to start. It would now be lost |
| Keep a second copy | Fjall replaces the list on its own threads, so a copy is behind after a crash |
| **Refuse it, unless one flipped bit explains it** (taken) | The checksum has 128 bits, and a list of 330 bytes has 2,640 candidates |

The work is quadratic, so lists over 64 KiB are only refused.

## A journal in use

A start cannot tell a torn end from a lost one. A running node can, since its memtables say which batch must be there. The hard part is the batch that is being written, which looks like damage.
`persist(Buffer)` takes the journal's lock, so a flaw that is at the same place before and after it is real.

## Freeing bytes

The index is wrong in memory only if it was wrong when it was opened, since each block of a table has a checksum. So the check at opening is what guards reclaiming.
A second guard in compaction, which keeps a record that the rows name and the index lacks, was not built. The marks are Bloom filters, and have only the top of such a file: its chunks may be in a pack that has gone by then.

## What is left

- A lone node's damaged journal is reported, and not written anew from memory. That needs a flush and a new generation, on the thread that owns the store.
- A journal that is deleted, or cut exactly between two batches, while a later one exists, goes unnoticed at a start.
- An index that 0.3.0 has opened with a wrong list stays wrong until it is deleted.
