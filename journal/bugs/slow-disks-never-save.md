# No save returned while syncs took over 2 s
Status: open

**How it showed.** The storage that an office's three nodes share is overloaded, so that a sync takes 2.3 s. All nodes are up and have a leader, yet no save returns until the disks are quick again. With syncs of 1.5 s the same save takes 7 s. The brief lets a save be refused only on a full disk, and docs/site.md has calls wait only without a majority.
**Cause.** From reading the code at 0e48e28: probably crates/sitelog/src/link.rs, `append_entries`, which drops a follower's answer after `SLOW` (2 s), together with handler.rs, `lead`, and submit.rs, `propose`, which log the batch again every 2 s. So each retry brings new entries, needs a new sync, and times out in its turn.
**Fix.** Not reached. The script suggests a remedy.
**Test.** `tests/defects/nodes/slow-disks-never-save.sh`, which is expected to fail.
