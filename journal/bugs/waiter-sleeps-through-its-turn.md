# A program slept on when its turn at a database's index had come
Status: fixed

**How it showed.** By reading, after a gap of 4 s between two turns in a failed run of the checker. That run's record is gone, so this is not proven to be its cause.

**Cause.** An ask that gives way slept for its whole time, which after a long turn is [2 s more](long-first-turn-uses-up-the-wait.md). Meanwhile its node could become first, and the others gave way to the sleeper.

**Fix.** The ask ends as soon as its node is first (`test_lock` in `fs/src/locks/mod.rs`).

**Test.** None of its own, since only a clock shows it. The stories of turns hold.

**Cost.** None.
