# On a busy machine the first query of a database in WAL mode took over 10 s
Status: fixed

**How it showed.** As `NoWaiting` in the checker's short seeds, with no other node in the way. With one fleet on eight crowded cores, five of six accusations were of such a first call.

**Cause.** Under `strace`, SQLite took or gave up a lock on the index 22 times for one insert, most of them to rebuild it. Each was a round of the site log, and on saturated cores a round takes 0.3 s.
Slow turns also kept the other nodes waiting.

**Fix.** A program that uses an index has byte 128 in the site log, which keeps every other node out. Its locks on bytes 120 to 127 now stay on its node (`fs/src/sqlite/slots.rs`).
Each first waits for the node's lease, so a node that has lost its locks hears of it as before. Any other program's lock on those bytes goes through both tables.

**Test.** `tests/defects/locks/index-locks-exclude-on-one-node.sh` guards the exclusion, and held before too. No test counts the rounds.
In the checker's records the median first call had been nine to eleven times the median save, in three runs, and was then three to four times, in six.

**Found by a tester.** A wait for one of those bytes that a signal broke off kept it until the close. The slot is now undone when the call is dropped (`broken-off-wait-keeps-index-lock`).
And byte 128 did not keep other nodes out of [a conflict copy's index](two-nodes-write-database-that-became-a-copy.md).

**Cost.** A program that waits for one of those bytes looks every 5 ms, and has no place in a queue. A lock that reaches beyond them is compared with them only as it is asked for. SQLite takes none such.
