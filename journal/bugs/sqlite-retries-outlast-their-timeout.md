# On a busy machine an SQLite statement with a timeout of 1 s waited for over 10 s
Status: fixed

**How it showed.** As `NoWaiting` in `fleets::short_seeds_keep_every_promise`, mostly at seed 2, whenever fleets shared their cores. Three nodes were adding rows to one database.

**Cause.** SQLite tries some twenty times in its first second, and counts only its sleeps. Each try was five rounds of the site log, so a hundred rounds of 100 ms
made 10 s. Each try's read lock also kept the writer from committing.

**Fix.** After three refusals in a row, most tries are refused at their first step, for one read barrier and no entry, and only while another connection has the write lock
(`fs/src/database/backoff.rs`). Five of the twenty go all the way. A first step that would be refused anyway now costs a barrier too, and no entry.

**Test.** `nodes::a_connection_that_keeps_trying_a_busy_database_is_refused_early_but_only_while_it_is_busy` and the unit test beside the code pass; they were written with the fix.
Seed 2 ran once on the old and the new build side by side, on cores so starved that a change of mode took 200 to 1,400 ms. The new one made 239 commits and the old one 103,
but **both broke `NoWaiting`**, the new one also in a plain walk of a directory. So this removes the multiplier, and the test still needs its cores. [The rates](tests-that-failed-now-and-then.md) say how many.

**Cost.** A connection that has given up writing and at once wants to read may be told that the database is busy up to seven times, which takes its busy handler a tenth of a second.
