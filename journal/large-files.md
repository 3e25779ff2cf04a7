# Large files at the speed of the disk

## The problem

`hawser-bench sequential` wrote 262 MB/s on one node and 131 on three, where ext4 took up to 1,375 (f91d709). Everything was in
series. A `write` that filled the stage's 16 MiB waited while that was cut, hashed, compressed, appended and flushed, and the
neighbours began to pull only at the `fsync`. All figures here are from a shared machine, on seven cores of their own but with
others using the disk, whose own rate moved between 570 and 1,540 MB/s from run to run.

## What we did

| | One node, MB/s | Three nodes |
|---|---|---|
| Before | 262, 263 | 131 |
| Pieces stored and sent on several threads (6b84910) | 827, 622, 748, 680 | 523, 445 |
| Write-only handles bypass the kernel's cache | 902, 911, 901, 765 | 453, 340 |

- **Pieces of 4 MiB, a thread each.** Only finding the cuts must be done in order, so the threads pass a cutter along. A piece ends at
  a true cut, so joining the pieces at the save makes no new chunk. A piece's bytes stay in the stage until it is stored, so a
  disk that fills in the background loses nothing that `write` had accepted. One streaming writer would have needed no joining, but
  after an error it would have been left with bytes that it could neither store nor give back.
- **Pieces are pushed to the neighbours** on a connection of their own, and the writer waits up to a second for a majority. Nothing
  relies on that: the save asks for the whole file as before, and a neighbour that fell 16 pieces behind pulls the rest.
- **No append waits for a flush.** A thread flushes behind the writers, which wait only when they are 48 MiB ahead of it.
- **No cache for a handle that only writes.** The kernel dropped those pages anyway, as soon as it saw the new time of change.
  A review warned that before Linux 6.6 such a write leaves mapped pages stale, so older kernels go without. We could not try one.
- **Reading ahead 8 MiB** instead of 128 KiB, so that several threads check hashes at once. Only root can set that. Cold reads went
  from 508 to 883 MB/s to 859 to 1,139.

## What is still missed

- **Three nodes on one disk write at 29 to 42% of its rate.** That disk takes every byte three times. Against three plain copies
  written at once, which is the floor for this test bed, it was 87% in one run and 39% in another. Nodes with a disk each were not measured.
- **One save in place after the whole file was read takes 0.3 to 0.45 s for 3 GB**, against 10 to 20 ms for the others. I first
  suspected our index. But it grows with the file's size (43 ms for 300 MB), and happens once after each full read. That fits the
  kernel dropping all of a file's cached pages when its time of change moves, which is also what keeps open handles right when another node
  saves. Avoiding it means turning that off and dropping pages ourselves, with the risk that [staging.md](staging.md) describes.
  I left it.
- **Memory is not flat**: 201, 275 and 370 MB for 0.3, 3 and 6 GB. While writing it levels off near 175 MB, so the rest comes with reading
  or rewriting. I guessed at freed pages that the allocator keeps, but making it return them at once gave 150 and 268 MB for the first two.
  Every cache on the path has a bound, 72 MiB in all. Cached chunks that keep larger blocks of the heap in use are the next thing to look at.
  A later build peaked at 238 to 253 MiB for 1 GiB, and 259 to 281 MiB for 3 GiB, in six runs of `tests/defects/bytes/memory-follows-file-size.sh`. Larger files were not tried again.
