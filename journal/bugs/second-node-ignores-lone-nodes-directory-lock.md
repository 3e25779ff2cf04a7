# Second node ignores lone nodes directory lock
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A site has one node, on which a script holds `flock DIR` and a program runs. A second node is added, and catches up.
**Harm.** On the new node another script gets the same lock, and the running program can be overwritten.
**Cause, by reading.** A node with no neighbours tells the site's table of neither (crates/fs/src/fuse/names.rs:116, crates/fs/src/locks/claims.rs:279), and does not make up for that when it gets one.
**Test.** `tests/defects/handles/second-node-ignores-lone-nodes-directory-lock.sh`, which is expected to fail.
