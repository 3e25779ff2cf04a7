# No leader was elected while syncs took over 2 s
Status: fixed

**How it showed.** An office's disks are overloaded, so that a sync takes 2.3 s, and the leader dies. The other two nodes are up and hear each other, but never elect a leader: every call, reads too, waits until the disks are quick again. With syncs of 1 s the next save took 19 s. docs/site.md says that three nodes carry on without any one, and elect another leader "in about a second"; a slow disk may cost time, but not all progress.
**Cause.** A vote was given up after 2 s, and Raft's timer began a new election after half a second, before the last one's votes were on the disks.
**Fix.** Votes are waited for as in [slow-disks-never-save](slow-disks-never-save.md). A node whose vote has changed does not campaign for the time of four syncs of the quickest majority. With syncs of 5 s, and with five nodes and syncs of 2.6 s, one election was enough.
**Test.** `tests/defects/nodes/slow-disks-never-elect.sh` failed before, and passes now.
**Cost.** After an election that fails, the next waits for the time of four syncs.
**Review.** Only `sitelog/src/fitness.rs` was read, and no fault was found. No variant was run.
