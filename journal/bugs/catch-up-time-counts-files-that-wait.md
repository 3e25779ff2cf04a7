# The forecast of a catch-up counted files that a rule holds back
Status: fixed

**Found by** a pilot of a vessel's day.
**How it showed.** Scans wait for an unmetered link. Once the charts had landed nothing more would cross before port, but `hawser status` said "Caught up in about N s", by the scans' size and the charts' rate, and N grew.
**Cause.** The forecast measured how fast all incoming bytes shrank.
**Fix.** The gateway walks the incoming files, 5,000 a second, and measures only those that no rule keeps waiting (`wan/src/wait/put_off.rs`). The other end of the link is told that forecast, so it is right there too.
**Test.** `tests/defects/pilot/catch-up-time-counts-files-that-wait.sh`.
