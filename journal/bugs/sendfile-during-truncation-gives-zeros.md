# A `sendfile` during a truncation on the same node gave zeros
Status: fixed

**How it showed.** It is what was left of [truncation-on-own-node-reads-as-zeros](truncation-on-own-node-reads-as-zeros.md). It took a few seconds of rewriting to show.
**Cause.** The kernel takes a page and the file's size at different moments, and fills a short answer up with zeros. No flag that the node can give a handle keeps `sendfile` from the cache.
Holding answers back cannot cure that: the node hears neither of readers that share a page, nor when one has looked at the size.
**Fix.** `O_DIRECT` on the descriptor does keep it from the cache, and the kernel looks at that only after the gate has let the call pass. So the gate sets it on the source of each `sendfile`, `splice` and
`copy_file_range` (`bypass_cache` in `fs/src/gate/reads.rs`), and the node answers those like a `read`. A site of one node now has the gate too.
**Test.** `tests/defects/audited/sendfile-during-truncation-gives-zeros.sh` failed before, and passes now. By hand, under `serve --user` on three nodes, 5,600 calls of `splice` and `sendfile` beside appends and partial truncations had no zero.
**Cost.** A site of one node pays [for the gate](paused-node-sends-old-version.md) as the others do: a trip for each read, a `fanotify` group, and write leases. In one run on a busy machine, 4 KiB took 91 µs against 33.
Those three calls have no cache and no reading ahead: a `sendfile` of 64 MiB took 0.14 s against 0.10.
The flag stays set, where `F_GETFL` shows it. If another thread changes that descriptor's flags in the moment in which the gate first does, its change can be lost.
**What is left.** The gate must be there, and see the call. It cannot before Linux 6.6, on a node that is not started as root or may not trace programs, for `io_uring`, or for a 32-bit program. Those can open the file with `O_DIRECT` themselves.
**Review.** Only harm to ordinary use was looked for, on three nodes. After `sendfile` or `splice`, unaligned reads and writes, a shared mapping and `O_APPEND` on that descriptor were right, and so was `cp`. The race was not run again, nor the code read.
**Review.** Run on three nodes: `sendfile` of unsaved bytes, at odd offsets, after stores through a mapping, to a slow socket and from an unlinked file, `copy_file_range` within one file, and unaligned calls
once the flag was set. All bytes were right. Beside another node's truncations, 2,471 copies had no zero.
