# `sendfile` on a paused node sends an old version
Status: tried and failed

**How it showed.** A descriptor that was already open sent the old bytes after another node's save had returned.
**Cause.** The kernel answers `sendfile`, `splice` and mappings from its pages and its own idea of the size, and a node that is paused cannot have it drop them.
**Fix.** We opened every handle with `FOPEN_DIRECT_IO`, under which these calls ought to come to the node. Linux 6.18.44 uses its pages all the same. A later change to `fuse_splice_read` mends that; we have not run it. Pages have no timeout, so the only other way is to stop all saves of a file for as long as a node that has it open is silent.
A node that is only cut off could drop them when its lease ends, but only by the message that [made a seek lose data](paused-node-overwrites-saved-line.md).
**Test.** `tests/defects/nodes/paused-node-sends-old-version.sh`, which is expected to fail.
**Cost.** None.
