# Delete hangs behind fsync that waits for room
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A program has written a file when another program takes all of the node's disk at a stroke. Its `fsync` waits for room, as the manual says. Somebody deletes the file to end that wait, as the manual also says.
**Harm.** The `rm` never returns, and from then on that folder cannot be listed or changed, until the other program gives the room back.
**Cause, by reading.** The kernel holds the file's lock throughout an `fsync`, so the `unlink` waits for that with the folder's lock, and never reaches the node. The wait has no other end (crates/fs/src/open/save.rs:75-93).
**Test.** `tests/defects/handles/delete-hangs-behind-fsync-that-waits-for-room.sh`, which is expected to fail.
