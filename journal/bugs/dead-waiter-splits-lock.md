# Dead waiter splits lock
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Scripts on three servers take turns with `exec 9>FILE; flock 9`, and the holder writes its process id into the file. The second server's script has the lock, and the first server's waits for it. The first server dies. The third then gets the lock, while the second has it.
**Harm.** A holder on a healthy node loses its exclusion and is not told, because a node that only waited has died. Two jobs run at once, and here one of their two additions to a counter is lost.
**Cause, by reading.** The waiter's `>` has emptied the file, which is an unfinished rewrite. When its node goes, the last finished version gets the name under a new inode number (crates/tree/src/local/unfinished.rs:131-136), whoever holds a lock. Locks go by inode number, and one that is held already is never extended to the new one (crates/site/src/locks/table.rs:103-105).
**Test.** `tests/defects/handles/dead-waiter-splits-lock.sh`, which is expected to fail.
