# A program gave up on a database although the nodes were taking turns
Status: fixed

**How it showed.** `databases::programs_on_two_nodes_take_turns_at_a_database_with_a_log` failed once with `locking protocol`, in a run of `make test` with other fleets beside it.

**Cause.** Since [an earlier fix](wal-reader-waits-a-minute.md), SQLite had 17 s in all, however many turns were ahead of it. By reading, giving way made that worse: those asks were not kept apart, so they used up
SQLite's hundred tries, and 0.6 s was too little for a slow node to take its turn. Which of these the failed run met is not known.

**Fix.** Once the index has changed hands, asks are kept half a second apart. Asks that give way are kept apart too, and give way for 4 s (`fs/src/database/backoff.rs`).

**Test.** `tests/defects/locks/third-node-gives-up-its-turn.sh` failed before, and passes now. The changes to giving way have no test of their own. The fleet test passes with three fleets on one core, and fails with four,
both before and after: one turn of over 17 s is still too long.

**Cost.** A program that does not get its turn may hear so only after 50 s. If the first in line never asks for the index, the others wait 4 s for it.
**Review.** Run with turns of 12 s, which [broke it](long-first-turn-uses-up-the-wait.md). Programs of one node whose connections overlap count as one turn, and another node's gave up after 22 s of that.
By reading, that limit is also what fails on a starved core: SQLite's busy timeout does not cover the index. Four fleets on one core were not run again.
