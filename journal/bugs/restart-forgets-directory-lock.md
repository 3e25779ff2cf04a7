# Restart forgets directory lock
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Scripts on two nodes add to a register under `flock DIR COMMAND`. The first has read the register when its node is restarted, cleanly. The second gets the lock, and saves its line. The first then writes the register from what it had read.
**Harm.** Both scripts succeed, and the second's confirmed line is gone, with no copy and no record.
**Cause, by reading.** A directory's lock is a `RightOfWay` permit, and only `fcntl` and `flock` locks are remembered across a restart (crates/site/src/locks/table.rs:175). Nor are descriptors of directories looked for (crates/fs/src/callers/dead_files.rs:73).
**Test.** `tests/defects/handles/restart-forgets-directory-lock.sh`, which is expected to fail.
