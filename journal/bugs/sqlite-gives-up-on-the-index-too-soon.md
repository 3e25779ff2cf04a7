# SQLite gave up on a database that another node had open for over ten seconds
Status: fixed

**How it showed.** `databases::programs_on_two_nodes_take_turns_at_a_database_with_a_log` failed with `locking protocol` in two whole runs of the fleet tests on an overloaded
machine, although [the nodes take turns](node-starves-for-wal-index.md) by now.

**Cause.** SQLite asks for the index a hundred times, with pauses that add up to ten seconds, whatever its own timeout. Each ask was refused at once, so two slow turns ahead of it were too many.

**Fix.** An ask waits a little for the other node to let go (`wait_for_index` in `fs/src/database/backoff.rs`). SQLite then has about 17 s, and goes on as soon as the index is free.
At first it had a minute, which was [too long](wal-reader-waits-a-minute.md).

**Test.** `databases::a_program_waits_out_another_nodes_long_turn_at_a_database_with_a_log` fails without it and passes with it.

**Cost.** A program on a second node gets its error after 17 s instead of 10, if the first keeps the database open.
