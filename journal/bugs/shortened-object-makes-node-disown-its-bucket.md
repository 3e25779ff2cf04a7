# An object that was cut short stopped a node from freeing room in its bucket
Status: fixed

**Found by** an independent test of a node with a bucket.

**How it showed.** The node raised `bucket-not-owned`, though it had never been copied.

**Cause.** A pack was known by its number and its length.

**Fix.** An object that is shorter than its stub is damage. A longer one still counts as another disk's.

**Test.** `tests/defects/public/shortened-object-makes-node-disown-its-bucket.sh`.

**Cost.** None.
