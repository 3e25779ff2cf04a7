# A read during a shorter save gave zeros
Status: fixed

**How it showed.** 74 of 25,819 reads on another node had the old length, filled up with zeros.
**Cause.** The kernel took the size from one version and the pages from the next.
**Fix.** On a site of several nodes every read goes past the kernel's cache, and is answered from one version. See [What the kernel may keep](../fresh-reads.md#what-the-kernel-may-keep).
**Test.** `tests/defects/audited/shrinking-save-reads-as-zeros.sh`, which failed before and passes now.
**Cost.** Such a site has no cache of pages and no reading ahead, except for mappings and `sendfile`. The script makes about 10,000 reads where it made 26,000. Before Linux 6.6 reads must go through the cache, and this race remains.
**Review.** Run with `preadv` through long-held descriptors, on the writer's node and another, beside `ftruncate` and `O_TRUNC`: no zeros in 9,500 reads. For a site of one node see [truncation-on-own-node-reads-as-zeros](truncation-on-own-node-reads-as-zeros.md).
