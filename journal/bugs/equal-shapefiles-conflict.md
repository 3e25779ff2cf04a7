# Two sites that copy in the same shapefile get a conflict copy of each part
Status: fixed

**Found by** a tester of [held entries](../arrivals.md). 0ec16ca0 merged the parts.
**Cause.** A layer's parts merge with no other entry's, so that a conflict leaves two whole layers. Nothing asks whether all parts are equal.
**Test.** `tests/defects/arrivals/equal-shapefiles-conflict.sh`, and one in `tools/sim/tests/all/units.rs`.
**Fix.** Each part carries a hash of all the parts' contents (`InLayer`), and merges with an equal file that has the same. Comparing the layers at each lookup was not taken: a change to one part would rename files
that it does not name. A layer that already has a copy gets no hash, so that no save makes a listed copy vanish. It costs 16 bytes and an operation for each part.
