# If a new conflict copy is saved again, an old one can show under the file's name while a newer version is on its way
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** A model has an old conflict copy. Programs on two nodes of bergen overlap in it, and somebody then saves the new copy. Until the winner's bytes have landed, hull.model at skarv is the old copy. In the control the new copy is left alone.
**Cause.** by reading. `slots_to_save` (crates/tree/src/local/claim.rs) pins the copy. The winner is another object, so `hold_back` does not delay the pin.
**Fix.** None has been tried.
**Ended** by [holding entries](../arrivals.md). The pin waits with its entry.
**Test.** `tests/defects/fleet/saved-copy-lets-old-copy-into-the-name.sh`.
