# A reader that began to wait during another program's short turn waited for up to 50 s
Status: fixed

**How it showed.** By reading, while `NoWaiting` failures of the checker's short seeds were being traced, and then on a fleet. The checker allows such a reader 21 s.
Those failures came with three fleets on ten cores. There each of SQLite's hundred asks took over 0.2 s, which this does not mend.

**Cause.** [An earlier fix](third-node-gives-up-its-turn.md) kept all further asks half a second apart once the index had changed hands, however short the first turn had been.

**Fix.** Asks are kept further apart only until they have made up for the time that earlier turns took (`next_ask` in `fs/src/database/backoff.rs`). So each turn ahead has about 17 s.

**Test.** `tests/defects/locks/wal-reader-behind-two-turns-waits-a-minute.sh` failed before, and passes now. The earlier fix's script is unchanged, and passes.

**Cost.** A program gets `locking protocol` if the second turn ahead of it lasts over 17 s, as it does for the first.
**Review.** Run: six programs on three nodes with short turns each waited under 3 s. Two turns of 12 s ahead broke it: [long-first-turn-uses-up-the-wait](long-first-turn-uses-up-the-wait.md).
