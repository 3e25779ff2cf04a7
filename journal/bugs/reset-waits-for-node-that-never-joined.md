# `reset` counted on a node that had never finished joining
Status: fixed

**How it showed.** It emptied the primary's only node, which then never started.
**Cause.** Any neighbour was taken for a full copy.
**Fix.** Only neighbours that vote count.
**Test.** `tests/defects/recovery/reset-waits-for-node-that-never-joined.sh`. It showed the defect before, and holds now.
**Cost.** None known.
