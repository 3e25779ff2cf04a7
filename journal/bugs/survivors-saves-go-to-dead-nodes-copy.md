# Survivors saves go to dead nodes copy
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Programs on two nodes keep a table open, and change their own records under `fcntl` locks. The first has changed a record, and is still at work, when its node dies. The second has written nothing so far. Afterwards it locks its own record, changes it, syncs and unlocks.
**Harm.** Every call succeeds, on a healthy node, but no reader of the table sees that save or any later one of that program. They all go to the dead node's conflict copy, while programs that open the table afterwards change the other file.
**Cause, by reading.** The last finished version gets a new inode number, so every handle on every node stays with the half (crates/tree/src/local/unfinished.rs:131-136). Their saves count as additions to it, which never take the name (the same file, line 217).
**Test.** `tests/defects/handles/survivors-saves-go-to-dead-nodes-copy.sh`, which is expected to fail.
