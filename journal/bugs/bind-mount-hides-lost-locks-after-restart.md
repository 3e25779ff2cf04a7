# Bind mount hides lost locks after restart
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A machine has a folder of the tree bind-mounted elsewhere, as for an export or a chroot. Two scripts, which do not use that, add to a register under `flock FILE`. The first has read the register when the node is killed and started again. The second gets the lock, and saves its line. The first then writes the register from what it had read. One node is enough.
**Harm.** Both succeed, and the second's confirmed line is gone, with no copy and no record.
**Cause, by reading.** A descriptor counts as dead only if its device is in none of its process's mounts, and the bind mount keeps the old device there (crates/fs/src/callers/dead_files.rs:81). So the node finds no holder at all.
**Test.** `tests/defects/handles/bind-mount-hides-lost-locks-after-restart.sh`, which is expected to fail.
