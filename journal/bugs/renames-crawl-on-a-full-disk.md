# On a full disk, a rename that needed no room took 5 s
Status: fixed

**How it showed.** After [the fix for large attributes](deleting-attributes-wedges-node.md), `full-disk-during-flush-stalls-node.sh` did not end in 900 s. Each of its 600 renames took 5 s.

**Cause.** Its file has 60 KB of zeros as an attribute. They were counted at their full size, although the rows are compressed and they take next to no room.

**Fix.** A rename or a delete counts attributes at their compressed size (`fs/src/names.rs`). We first let root spend three quarters of the reserve instead. That passed the scripts, but
root could then stop the node by deleting 600 files with attributes that do not compress, so it was dropped.

**Test.** That script, unchanged, takes 21 s. `deleting-attributes-wedges-node.sh` still passes, and did so too in a run with zeros for attributes.

**Cost.** A rename or a delete compresses the file's attributes once more.
**Review.** Run: a user renamed 600 files with attributes that compress well, twice, and the node went on. Root's deletes of files whose attributes do not compress take 5 s each on a full disk, and are
admitted without any room. When root had also filled the disk, the node stopped: see [root-deleting-attributes-wedges-node](root-deleting-attributes-wedges-node.md).
