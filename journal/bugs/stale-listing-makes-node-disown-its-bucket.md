# A stale listing stopped a node from freeing room in its bucket
Status: fixed

**Found by** an independent test of a node with a bucket.

**How it showed.** The node raised `bucket-not-owned` after one of its own deletes.

**Cause.** A pack that the listing still named passed for another disk's.

**Fix.** An unknown pack counts only if a read finds it.

**Test.** `tests/defects/public/stale-listing-makes-node-disown-its-bucket.sh`.

**Cost.** One request for each unknown pack.
