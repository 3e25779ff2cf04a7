# Restart forgets exclusive lock file
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Two programs add to a register, each under a lock file that it makes with `O_EXCL`, keeps open, and removes at the end. The first has read the register when its node is restarted, cleanly. The lock file vanishes, so the second makes it, and saves its line. The first then writes the register from what it had read. One node is enough.
**Harm.** Both saves succeed, and the second's confirmed line is gone, with no copy and no record.
**Cause, by reading.** The stop drops the unfinished lock file (crates/tree/src/local/unfinished.rs:137-146), and `forget_names` takes its program for gone too (crates/site/src/locks/losses.rs:94). Only holders of `fcntl` and `flock` locks are looked for on the old mount (crates/fs/src/locks/lost.rs:244).
**Test.** `tests/defects/handles/restart-forgets-exclusive-lock-file.sh`, which is expected to fail.
