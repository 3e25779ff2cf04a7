# Two sites never link if each is led by a node that the other has not heard of
Status: open

**How it showed.** The first form of [the voyage benchmark](../voyage.md) gave each site its second and third node while they were apart. After a restart a new node led at each, and for two minutes, until the run was ended, each said of the other's first node that it "is not its site's gateway". Nothing is lost, and `status` says that there is no link.
**Cause.** A site's addresses travel in the log, which needs a link, and a follower's refusal does not say where its leader is. By reading, one such site is enough if it cannot call the other, as with a vessel behind NAT and an office that has replaced its leader's machine.
**Way round.** At one site, restart the leader until a node that the other site knows takes over.
**Remedy, not tried.** Have a follower name its leader's address to a node of the fleet.
**Test.** `tests/defects/links/new-leaders-at-both-ends-never-link.sh` showed it in 20 runs of 20. Its control holds.
