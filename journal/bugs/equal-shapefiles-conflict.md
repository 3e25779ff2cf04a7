# Two sites that copy in the same shapefile get a conflict copy of each part
Status: open

**Found by** a tester of [held entries](../arrivals.md). 0ec16ca0 merged the parts.
**Cause.** A layer's parts merge with no other entry's, so that a conflict leaves two whole layers. Nothing asks whether all parts are equal.
**Test.** `tests/defects/arrivals/equal-shapefiles-conflict.sh`, which is expected to fail.
