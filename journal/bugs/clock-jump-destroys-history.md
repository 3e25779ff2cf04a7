# A clock that jumped ahead at the primary destroyed the history everywhere
Status: fixed

**How it showed.** The primary's clock was a year ahead for ten seconds. Versions that were two days old were forgotten at every site.

**Cause.** A commit's age was one reading of the wall clock less another.

**Fix.** Each site also counts the time for which it has run: its leader reports monotonic time with each `Reclaim` command, at least once a minute. A
commit is dropped only when it is old by both clocks (`replica/src/reclaim/ages.rs`).

**Test.** `tests/defects/history/clock-jump-destroys-history.sh` failed before, and passes now. Also
`a_primary_whose_clock_jumps_ahead_drops_nothing_early`. The simulator's `Skew` now also lets time pass, so that its histories reclaim as before;
`Jump` moves the clock alone.

**Cost.** Time for which the primary is off does not count toward the retention, nor does up to a minute at each change of leader. An idle site writes
to its log once a minute. The data format is raised.

**Review of the tests.** An independent review read the change to the simulator's clocks: its seeds demand what they did. None of them takes the new `Jump` step.
