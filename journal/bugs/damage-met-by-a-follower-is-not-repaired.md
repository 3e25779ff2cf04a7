# Damage that a follower met was not fetched from another site
Status: fixed

**How it showed.** A read on a follower gave `EIO` again and again, beside a link to a site that had the file.

**Cause.** Only the leader asks other sites, and only for damage in its own store. It lacked the whole file, so it had none.

**Fix.** A read that no node can serve tells the leader which blob is missing. The leader also has the rest of such a file now: see
[one-bad-chunk-loses-whole-file](one-bad-chunk-loses-whole-file.md).

**Test.** `tests/defects/bytes/damage-met-by-a-follower-is-not-repaired.sh` failed before, and passes now.

**Cost.** A new call between nodes.
**Review.** Run with two damaged chunks, and read on a new node, which led. The file was repaired. The code was not read.
