# Saving a shapefile's index opens its withheld table
Status: fixed

**Found by** a tester.
**How it showed.** As in [its twin](new-shapefile-part-opens-withheld-rows.md), over a slow link.
**Cause.** Saving one part saved the others again, as new versions that nothing concealed.
**Fix.** An index saves no other part. A part that is carried along with any other inherits its original's concealment. See [the decision](../carried-versions.md).
**Test.** `tests/defects/checked/saving-shapefiles-index-opens-withheld-table.sh`.
**Cost.** A stale index may stay beside new shapes.
