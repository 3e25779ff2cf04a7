# A `sendfile` during a truncation on the same node gives zeros
Status: open

**How it showed.** It is what is left of [truncation-on-own-node-reads-as-zeros](truncation-on-own-node-reads-as-zeros.md). It takes a few seconds of rewriting to show.
**Cause.** The node has emptied the file while the kernel still has the old size, and the kernel fills a short answer up with zeros. No flag of a handle keeps `sendfile` from the cache.
**Fix.** None has been built. The node could hold such an answer back until the kernel has the new size, but the writer may make the file long again before the reader looks at the page.
It could give the old bytes until the truncating call has returned, but it is not told when that is, and later they would lie beyond the file's end.
**Test.** `tests/defects/audited/sendfile-during-truncation-gives-zeros.sh`, which is expected to fail.
**Cost.** None.
