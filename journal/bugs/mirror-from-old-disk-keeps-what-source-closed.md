# If the node that runs `import --mirror` is put back from an old disk, later passes can leave open what the source has closed
Status: open

**Found by** an independent test of the operator's tools.
**How it showed.** The node that mirrors the old server is put back from a snapshot that is one pass old, and catches up. The source then closes a file that it had opened for a day. The next pass leaves it open to all. It also gives an old version the name of a drawing that only Hawser's users have changed since. `--compare` exits 0. The control only restarts the node.
**Cause.** crates/import/src/mirror/memory.rs lies outside the site log, and nothing ties it to the tree. So what later passes did passes for work done in Hawser.
**Fix.** None has been tried.
**Test.** `tests/defects/operator/mirror-from-old-disk-keeps-what-source-closed.sh`, which is expected to fail.
