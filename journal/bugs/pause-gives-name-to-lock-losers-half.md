# Pause gives name to lock losers half
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Scripts on two nodes rewrite a register under `flock register.lock`. The first has written one of its three lines when its node is paused for 14 s, and so loses the lock. The node comes back, and the script is still computing. The second script now gets the lock, reads the register, and saves it with one more line. The first script's next write fails with EIO, as it should.
**Harm.** The node's return has given the name back to the half, though its program can never finish it. The lock's next holder reads that half, and its save, which succeeds, replaces the whole register. Two confirmed lines are in no file at any site. A kill does no such harm.
**Cause, by reading.** `node_back` resumes every suspended hold, and asks only whether the stand-in itself is locked or saved (crates/tree/src/local/silence.rs:69-92). Only staged writes are taken from a program that has lost its lock (crates/fs/src/locks/lost.rs:132), and not those that the site holds.
**Test.** `tests/defects/handles/pause-gives-name-to-lock-losers-half.sh`, which is expected to fail.
