# A read of a damaged block waited for a new node that had died
Status: fixed

**How it showed.** A second node died while it was copying. A later read of a damaged block never returned.

**Cause.** A read waited for every node that was listed, even one that had never voted.

**Fix.** A read of damaged bytes fails once every voter lacks them and the other nodes are down. Nothing is given up on that word. A read of a file
that is not on the node at all still waits, since after a recovery a node without a vote may have the only copy.

**Test.** `tests/defects/nodes/abandoned-new-node-makes-reads-hang.sh` failed before, and passes now.

**Cost.** None known.
**Review.** Run with the new node paused in place of killed. The read returned.
