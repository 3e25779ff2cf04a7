# Stopping a site node by node lost what was written while mappings were collected
Status: fixed

**Found by** reading the fix of [a like bug](shutdown-with-many-handles-drops-last-writes.md).
**How it showed.** The last node took over 10 s to collect the pages of its mappings. A logger's lines of those seconds were lost.
**Cause.** Writes were paused only after the collection, and the neighbour left with the majority after 10 s.
**Fix.** During the collection each write is saved before it returns. To pause it would not do: it may hold a lock that the kernel needs to write pages back. And a node waits up to 40 s for a neighbour that is still saving.
**Test.** `tests/defects/core/shutdown-with-slow-mappings-drops-last-writes.sh`.
**Cost.** Writes are slow in those seconds, and a stop can take 30 s longer. Pages that are not collected within 40 s are lost, as in a crash.
