# A node with an old disk is listed as sound without the files
Status: fixed

Found by an independent test of a site's nodes. Two nodes were copying from the third when that stalled. Both became `follower` or `leader`, the third's disk was replaced, and committed saves were gone.

**Cause.** A sweep that found a file on no neighbour that was up counted as good enough, and one whose source fell silent half-way even as whole. An error of the node's own store was read as "lacks it". A leader was listed as such whatever it held.

**Fix.** In `site/src/bytes/fill.rs`, a node that is catching up waits while a silent node may have a shown file, a sound copy of a damaged one, or history that the site is known to have had. A silent voter does not count if every majority includes a neighbour that is whole and has answered. If only other history is in doubt it counts as whole, and catches up again when the silent node is back. A leader is listed as `catching-up` until then too.

**Tests.** `site/old-disk-follows-without-the-files`, and `site/old-disk-follows-while-the-holder-is-down` for history and the leader.

**Cost.** Such a node stays `catching-up` until the silent one is back, replaced or removed. It serves meanwhile, but a new one gets no vote.
