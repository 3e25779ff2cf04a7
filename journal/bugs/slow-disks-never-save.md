# No save returned while syncs took over 2 s
Status: fixed

**How it showed.** The storage that an office's three nodes share is overloaded, so that a sync takes 2.3 s. All nodes are up and have a leader, yet no save returns until the disks are quick again. With syncs of 1.5 s the same save takes 7 s. The brief lets a save be refused only on a full disk, and docs/site.md has calls wait only without a majority.
**Cause.** The leader gave up on a follower's answer after 2 s, and the batch was logged again every 2 s. So each try needed a new sync, and was too late in its turn.
**Fix.** Nodes report how long their syncs take. A request that needs one is waited for 2 s plus four such syncs (`Link::wait_for_disks`), which grows while a sync is under way. With syncs of 5 s, a small save took 30 s and one of 20 MB 51 s.
**Test.** `tests/defects/nodes/slow-disks-never-save.sh` failed before, and passes now.
**Cost.** A request that is lost on its way to a slow disk is repeated later than it was.
