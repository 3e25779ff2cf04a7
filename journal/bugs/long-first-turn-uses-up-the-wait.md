# After one long turn at a database, a program gave up during a second
Status: fixed

**How it showed.** In the review of [wal-reader-behind-two-turns-waits-a-minute](wal-reader-behind-two-turns-waits-a-minute.md). Behind two turns of 12 s, a program got `locking protocol` after 23 s.
**Cause.** The first turn had used up most of SQLite's hundred asks, and each of the rest made up only 0.35 s of its time.
**Fix.** Each makes up as much as 2 s (`fs/src/database/backoff.rs`). The whole wait is still about 17 s for each turn ahead.
**Test.** `tests/defects/locks/long-first-turn-uses-up-the-wait.sh` failed before, and passes now.
**Cost.** One ask can take 2 s, also when it gives way to a program that never comes. After a first turn of nearly 17 s, too few asks are left even so.
