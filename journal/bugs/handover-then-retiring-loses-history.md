# Retiring a site lost the old versions and deleted files that only it had
Status: fixed

**How it showed.** After a handover and `hawser wait`, the former primary was retired. A drawing that had been deleted minutes before could not be restored. Found by a tester of the operator's tools.
**Cause.** Sites fetch only what is shown, and nothing copied the rest before a retirement.
**Fix.** `site retire` asks the site which of the old versions that are missing here it holds, fetches them to a majority of the primary's nodes, and only then
retires it. It refuses if that fails. Fetching an old version no longer waits for a node that is down before it asks other sites.
A site that does not answer at all is still retired, since it may be lost, and the command says what that leaves behind. So the site must run until it is retired:
`hawser wait` fetches no history, which would send every superseded version over the vessels' links.
**Test.** `tests/defects/fleet/handover-then-retiring-loses-history.sh` and `retiring-loses-vessels-old-versions.sh` beside it failed before and pass now.
**Cost.** `retire` reads through the tree, and takes as long as that history needs on the link, or 10 s for a site that is away. A new question between sites.
**Review.** By a tester, of the fix as it then was: Interrupted a retirement and cut the link in its middle: the site stayed a member, and a rerun with the link up fetched everything. A rerun with the link still down, as the hint says, gives the history up (retiring-again-gives-up-known-history).
