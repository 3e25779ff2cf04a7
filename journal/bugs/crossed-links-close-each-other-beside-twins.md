# The copy of a site that stays gets no link after its twin is switched off
Status: fixed

**Found by** repeated runs of `tests/defects/recovery/wait-at-primarys-twin-strands-save.sh`, of which one in five failed.

**How it showed.** The remaining copy rejoined, and both ends then said "links to it open, and are closed at once" for 18 s. The save was safe at the other site, but came too late.

**Cause.** When both ends dial at once, each keeps the link that the site with the lower id dialled. But an end that knew of twins kept whichever it had first, as that copy's turn. If that was its own and its id was the higher, each end closed the link that the other kept. Both then paused equally long, and crossed again.

**Fix.** `Keeper::adopt` settles a crossing by the ids alone. A turn counts in every other case.

**Test.** `a_turn_holds_off_a_twin_but_has_no_say_in_a_crossing` in `crates/net/src/link/keeper.rs`.

**Cost.** In the first 4 s of a link that the witness dialled, the other copy's call looks like a crossing, and may take the link. That copy then has a whole turn.
