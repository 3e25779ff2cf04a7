# A disk from when the site had one node served alone after a boot
Status: fixed

**How it showed.** It confirmed a save that no other node saw, and then stopped for good.
**Cause.** It listened for 0.4 s, and calls to a machine that was off come once a second.
**Fix.** It listens for 2.5 s. If it still hears nobody, the first other site that it reaches refuses it. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/old-first-disk-serves-alone-after-boot.sh`. It showed the defect before, and holds now.
**Cost.** Each restart of a one-node site takes 2.1 s longer.
**Review.** An independent review ran a variant with a neighbour just restarted and three boots after 0.3 s off. It held. Restarting that neighbour while the first node was down stopped the site, as `docs/site.md` says. An old disk that cannot hear the others still serves: [old-disk-apart-confirms-saves-in-vain](old-disk-apart-confirms-saves-in-vain.md).
