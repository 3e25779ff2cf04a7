# A reader of a database waited for up to a minute while another node had it open
Status: fixed

**How it showed.** As `NoWaiting` in `fleets::short_seeds_keep_every_promise` on a loaded machine: seed 2 in three runs of three, and seed 1 in one. A writer kept a
database in WAL mode open for 27 s, and readers on two other nodes waited for 25 s. The checker allows them 21.

**Cause.** [An earlier fix](sqlite-gives-up-on-the-index-too-soon.md) made each of SQLite's hundred asks for the index wait half a second.

**Fix.** An ask waits only until 150 ms after the one before. SQLite's own pauses, and the time that its other calls take, count toward that.

**Test.** `tests/defects/locks/wal-reader-waits-a-minute.sh` failed before and passes now. The earlier fix's test is unchanged.

**Cost.** A program that would have got its turn between 17 s and a minute gets `locking protocol`.
