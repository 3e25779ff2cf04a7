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

## Choices made by argument, not by measurement

- **A list is stored only after its children.** The other way is to store lists as they arrive, with a flag for "complete".
  The flag would have to be right across crashes, repairs and reclaiming. The rule needs nothing stored, and makes "do we
  hold this file?" one lookup. Its price is that an interrupted transfer asks again for the lists on its path.
- **The index is never flushed for a save.** An entry goes in only after its record is durable, with the position up to
  which the packs are indexed. After a crash the rest is read from the packs. So a save costs one flush, and a damaged index
  is simply made again.
- **Mark and sweep, not reference counts.** Counts would have to change atomically with the tree, which is in another
  database. One missed increment loses a file for good. Marking starts afresh each time. It needs memory for each
  live chunk: 8 bytes and a hash set's overhead, so 5 to 10 GB at 40 TB. That is untested, and is the first thing to change there.
- **Holes are not a separate kind of node.** Then a hole and written zeros would have different ids. Instead the subtrees
  that zeros make are computed once, known to every node, and never stored.

## What surprised us

- FastCDC's cut depends on bytes *after* it: it hashes the first byte of the next chunk, and takes bytes in pairs. Reusing
  an old chunk because "its own bytes are unchanged" gives a wrong id when an edit starts exactly at a cut. We saw this in the
  library's source; random edits would hit it about once in 30,000. A test now edits around every cut.
- Deduplication can lose a save: if the old copy of a chunk has rotted unnoticed, a new save of the same bytes would rest on
  it. So a hit reads the record and checks it first.
