# No leader was elected while syncs took over 2 s
Status: open

**How it showed.** An office's disks are overloaded, so that a sync takes 2.3 s, and the leader dies. The other two nodes are up and hear each other, but never elect a leader: every call, reads too, waits until the disks are quick again. With syncs of 1 s the next save took 19 s. docs/site.md says that three nodes carry on without any one, and elect another leader "in about a second"; a slow disk may cost time, but not all progress.
**Cause.** From reading the code at 0e48e28: probably crates/sitelog/src/link.rs, `canvass`, which gives up on a vote after `SLOW` (2 s) although the voter must sync it first, and supervisor.rs, `raft_config`, whose election timeout is a fixed 0.3 to 0.5 s. Each new round needs new syncs, so none is ever finished.
**Fix.** Not reached. The script suggests a remedy.
**Test.** `tests/defects/nodes/slow-disks-never-elect.sh`, which is expected to fail.
