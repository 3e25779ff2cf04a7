# Two joins at once each founded the site
Status: fixed

**How it showed.** Both were told that they were the only node, and one had the other's save deleted.
**Cause.** The primary looked whether the site existed, and only later logged its admission, which succeeded twice.
**Fix.** The admission itself fails if the site exists, and the loser is given the winner's address. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/two-joins-at-once-found-two-sites.sh`. It showed the defect before, and holds now.
**Cost.** None known.
**Review.** An independent review ran one variant, with the node that issued the tokens paused for 3 s in place of its neighbours. One join founded the site, and the other followed it. The code was not read.
