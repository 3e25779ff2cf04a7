# A full disk at the primary stopped the other sites from sharing
Status: fixed

**How it showed.** Found by a tester of the core. Two offices with room and a good link exchanged nothing, though they did with the primary switched off.
**Cause.** Sites that both reach the primary leave all entries to it, and that went by the link alone.
**Fix.** A site whose entries have waited for 10 s, in which nothing was committed, acts as if it did not reach the primary (`is_primary_stalled` in `replica/src/exchange/mod.rs`).
**Test.** `tests/defects/fleet/full-primary-stops-all-sharing.sh` showed it before, and holds now.
**Cost.** After such a stall an entry may cross a link twice. Distant sites of a large fleet, whose links are opened only when needed, do not open them for this.
**Review.** By a tester, of the fix as it then was: With the primary full, 2 MB files went both ways, also after a restart of the sender, and all converged with no conflict once there was room.
