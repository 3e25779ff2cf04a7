# Appending to a file that another node was updating sent the half to other sites
Status: fixed

**Found by** an independent test of the mount and Samba.
**How it showed.** A job was half-way through overwriting a ledger. A program on another node appended a line and synced, and the other site showed the half.
**Cause.** A node whose programs only patch was not noted as half-way, so any other node's save finished the file.
**Fix.** It is noted like any other. As on one node, a save that writes at offsets speaks for it, and an append does not (`after_save`, `tree/src/local/sketch.rs`).
**Test.** `tests/defects/clients/appender-publishes-half-an-update.sh`, which failed without the fix, and `crates/fs/tests/fs/finishing.rs`.
**Cost.** Such a line waits for the patcher, and a crash leaves it in the copy.
