# A node that has been unmounted lazily passes `/ready`
Status: fixed

**Found by** an independent test of the service.
**How it showed.** `umount` says "target is busy", because somebody's shell stands in the tree, so the administrator uses `umount -l`. The tree is gone from its mount point. A node that is unmounted is meant to stop with an error, so that the service starts it again. This one runs on for as long as that shell stays: `hawser status` exits 0, and `/ready` and `/health` say "ok". Nothing fails over, and users see an empty directory.
**Cause,** by reading. crates/node/src/serve.rs notices an unmount only when the kernel ends the FUSE connection, which the last open file or directory delays. `usable` (status.rs) and `/ready` (http/metrics.rs) ask only whether the site confirms this node, and never look at the mount.
**Fix.** `status`, `/health` and `/ready` look in the mount table. If the node's tree is not at its mount point, it raises `unmounted` and is not `usable`.
**Test.** `tests/defects/service/unmounted-node-passes-for-ready.sh`.
**Cost.** One read of the mount table for each report, and one more kind of alarm.
