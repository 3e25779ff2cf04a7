# A stall of the storage that all nodes share could change the leader
Status: fixed

**How it showed.** In a review of [the measure of fitness](leader-with-hung-disk.md). If only the leader had something to sync, it gave up the lead.
**Cause.** A disk was judged by the others' last syncs, so an idle disk passed for a quick one. And once the others came out of a stall, the last to do so was stuck at once.
**Fix.** While one node's wait grows, the others sync their logs once a second (`try_disk` in `sitelog/src/fitness.rs`). A wait is judged by the slowest pace since it began.
**Test.** `tests/defects/nodes/shared-stall-changes-leader.sh` fails without the first part, and passes now. The second part has no test of its own.
**Cost.** Up to sixty small syncs on each sound node when another's disk hangs. A hang that begins in a shared stall may take a minute longer to be noticed.
**Review.** Only `sitelog/src/fitness.rs` was read, and no fault was found. No variant was run.
