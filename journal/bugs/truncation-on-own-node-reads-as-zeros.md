# A read during a truncation on the same node gave zeros
Status: fixed

**How it showed.** In the audit's seed 822 a `sendfile` gave 512 zeros, while Samba was saving that file on the same node. On a site of one node a plain `read` does it too,
once in some 50 saves. On ext4 no `read` did in 90,000 saves, and `sendfile` once in 78,000.
**Cause.** The node has emptied the file while the kernel still has the old size. The kernel fills the short answer up with zeros.
**Fix.** From Linux 6.6 every handle bypasses the kernel's cache, as on a site of several nodes, so a `read` is answered from one state. That left [`sendfile`](sendfile-during-truncation-gives-zeros.md).
**Test.** `tests/defects/audited/truncation-on-own-node-reads-as-zeros.sh` showed it before, and holds now.
**Cost.** A site of one node too now has no cache of pages and no reading ahead, except for mappings and `sendfile`. Each `read` goes to the node. 2,500 operations of `fsx` took 17 s against 12, in one run on an overloaded machine. The figures for reads in `docs/performance.md` are from before.
**Review.** Run on a site of one node with `pread`, `preadv`, a handle that may also write, and a new `open` each time, against `O_TRUNC`, and `truncate` with an append. None of 120,000 reads during 977 saves had a zero.
