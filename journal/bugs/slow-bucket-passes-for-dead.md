# A read never returned from a bucket that took 6 s to answer
Status: fixed

**Found by** an independent test of a node with a bucket.

**How it showed.** Each request was given up after 5 s, and sent again without end.

**Cause.** Reads of blobs, and listings, had one fixed limit.

**Fix.** A request that is sent again gets twice the time that it last took, up to 120 s. A first try keeps its 5 s, so that a save does not wait longer.

**Test.** `tests/defects/public/slow-bucket-passes-for-dead.sh`.

**Cost.** On such a bucket each blob costs a try in vain, and `bucket-down` comes and goes.
