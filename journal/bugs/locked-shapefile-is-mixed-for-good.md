# A lock on one part leaves a shapefile mixed at every site
Status: open

**Found by** a tester.
**How it showed.** A viewer aboard held a shared lock on a table while the office saved the layer, and then saved an index. Every site ended with the new shapes beside the old table, and the new table alone as a copy.
**Cause.** [Only the locked part is frozen](locked-shapefile-part-falls-behind.md), and `save_layer` (`tree/src/local/layers.rs`) saves whatever is shown as one layer.
**Test.** `tests/defects/recorded/locked-shapefile-is-mixed-for-good.sh`, which is expected to fail.
