# Two old disks outvoted a node that had joined later
Status: fixed

**How it showed.** It was a suspicion in `tests/defects/recovery/README.md`. Two nodes were put back to before the third joined. The third dropped the only copy of an unsent save.
**Cause.** A site that restarts waits for every voter that it knows, and these knew only each other. The third then gave way to a majority of its own voters.
**Fix.** A node listens for 2.5 s whenever it hears none that is running, and not only when it is alone (`sitelog/src/supervisor.rs`). Should they go on without it all the same,
a voter that has no vote in their history drops nothing, and waits for `hawser recover` (`sitelog/src/history.rs`). Both sides' saves then reach the fleet.
**Test.** `tests/defects/recovery/two-old-disks-outvote-a-later-node.sh` showed it before, and holds now. For the listening: `old_disks_that_know_only_each_other_listen_for_a_later_node`.
**Cost.** A whole site restarts about 2 s later. Old disks that start while the later nodes are off still serve the old tree, as after any restore.
**Review.** Run: the later node was cut off instead of stopped, and after the meeting both it and an old node were killed and started again. It dropped nothing, and both saves arrived.
Five nodes were not tried.
