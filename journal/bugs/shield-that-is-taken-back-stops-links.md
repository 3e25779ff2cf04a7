# A shield that was taken back kept sites talking for ever
Status: fixed

**How it showed.** The simulator's theft seeds 70368744177959 and 70368744178095, once new files had shields too. A site takes over and revokes another, which takes over as well. With a move or an `rmdir` it showed before that change.
**Cause.** The first site committed a shield before its own takeover, and marked it as the primary's. When that commit was taken back, the entry was tentative and ahead of the takeover, so peers could not accept it.
**Fix.** Such an entry no longer speaks as the primary. A `Yield` must, so it is logged behind the takeover.
**Test.** `a_shield_that_is_taken_back_stops_no_link` in `tools/sim/tests/all/theft.rs`.
