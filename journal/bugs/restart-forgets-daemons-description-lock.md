# Restart forgets daemons description lock
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A program takes an open file description lock (`F_OFD_SETLKW`) and goes into the background, as daemons do: the process that asked ends, and its child has the lock. The child has read a register when the node is restarted. Another program gets the lock, and saves its line. The child then writes the register from what it had read. One node is enough.
**Harm.** Both saves succeed, and the second's confirmed line is gone, with no copy and no record.
**Cause, by reading.** After a restart only a `flock` counts as handed on to those who share its descriptor (crates/fs/src/locks/lost.rs:253). After a pause this kind does too (line 219).
**Test.** `tests/defects/handles/restart-forgets-daemons-description-lock.sh`, which is expected to fail.
