# A reader saw bytes that had been refused
Status: fixed

**How it showed.** A viewer read the bytes of a `write` that had failed with `ENOSPC`.
**Cause.** The kernel puts a write in its cache before it asks, and leaves it there.
**Fix.** After a refused write, and when staged writes are thrown away, the node has the kernel drop the file's pages. On a site of several nodes a write never enters the cache. See [What the kernel may keep](../fresh-reads.md#what-the-kernel-may-keep).
**Test.** `tests/defects/history/refused-write-is-read-back.sh`, which was written to show it at 0e48e28, held before this change too, and holds now.
**Cost.** On a site of one node the pages go a moment after the `write` returns, since the writer may have one locked.
