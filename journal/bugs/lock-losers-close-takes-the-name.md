# Lock losers close takes the name
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Scripts on two nodes rewrite a register under `flock register.lock`. The first has written its version, and still has the file open, when its node is paused for 14 s. The second gets the lock, reads the last finished version, and saves it with its own line. The node comes back, and the first script ends.
**Harm.** The script that lost its lock succeeds, and its version takes the name. The rightful holder's confirmed save becomes a conflict copy.
**Cause, by reading.** A close or release with nothing staged takes the name back by `restate`, which is fenced only for a database's locks (crates/fs/src/open/finishing.rs:101, 113 and 213).
**Test.** `tests/defects/handles/lock-losers-close-takes-the-name.sh`, which is expected to fail.
