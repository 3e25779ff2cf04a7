# After a node's pause, a finished rewrite left the old version under the name
Status: fixed

**Found by** an independent test of the mount.

**How it showed.** A node was paused for 13 s while a job had its results open. `fsync` and `close` then succeeded, but the results stayed a conflict copy.

**Cause.** There were two. Only a save resumes a rewrite that was set aside, and with nothing staged none was sent. And the node took its file for one that had been renamed over a conflict copy, which has no name to take back.

**Fix.** An `fsync`, close or unlock that finds its rewrite set aside sends a save (`resume` in `fs/src/open/finishing.rs`). The site notes whose rewrite it has set aside.

**Test.** The script of this name, and `crates/fs/tests/fs/finishing.rs`.

**Cost.** One added field in a stored row.
