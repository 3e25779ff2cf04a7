# Replacing a server lost the history
Status: fixed

**How it showed.** A healthy server was replaced by the documented steps. The earlier versions that only it held were gone.

**Cause.** No sweep copied old versions.

**Fix.** Sweeps copy those that a neighbour has, while there is room. A running node is not removed until a majority of the rest has them. See
[newcomer-votes-before-it-has-the-bytes](newcomer-votes-before-it-has-the-bytes.md).

**Test.** `tests/defects/bytes/replacing-a-node-loses-history.sh` failed before, and passes now.

**Cost.** A new node copies more before it votes. One with no room for the history votes without it, and a removal that would then drop history is
refused.

**Review.** An independent review replaced a lone node on a slow network, under saves, with an early removal and two power cuts of the newcomer. Every save and the history were kept.
