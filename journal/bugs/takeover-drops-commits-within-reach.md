# A new primary began to commit before it had adopted a linked site's longer log
Status: fixed

**How it showed.** Found by a tester of the operator's tools. After a takeover on a slow link, the other site had to take thousands of commits back. No save was lost.
**Cause.** That site opens its links again when it hears of the takeover, and the new primary waited only for peers that were linked just then.
**Fix.** It also waits 20 s for a peer that was ahead to come back (`epoch_is_due` in `replica/src/exchange/mod.rs`).
**Test.** `tests/defects/fleet/takeover-drops-commits-within-reach.sh` showed it before, and holds now.
**Cost.** If that peer stays away, commits resume up to 20 s later.
**Review.** By a tester, of the fix as it then was: Held with a round trip of 1.5 s, and with a retirement in the middle of the adopted log. `ahead` is forgotten when that replaces the exchange, leaving only the 6 s wait, which sufficed here.
