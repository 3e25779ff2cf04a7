# So does appending to it on another node
Status: tried and failed

**Found by** an independent test of the mount and Samba.
**How it showed.** A job is half-way through overwriting a ledger, all but its header. Its first writes have been made durable, here by `sync`, otherwise after 20 s. A program on another node appends a line and syncs. The other site shows the half under the real name, and it keeps that when the job's node dies. In the control the appender is on the job's node.
**Cause,** by reading. crates/tree/src/local/sketch.rs, `after_save`: with `only_patches` the node is no rewriter, so any other node's save finishes the file, not only a patcher's.
**Fix.** 767a67ac cured it, but [took back synced records](synced-record-is-taken-back.md). Mending that in 87d2d232 reopened it.
**Test.** `tests/defects/clients/appender-publishes-half-an-update.sh`, which is expected to fail.
