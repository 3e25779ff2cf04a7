# A shapefile's index undoes a committed edit
Status: fixed

**Found by** a tester.
**How it showed.** As in [its twin](readers-index-reverts-committed-shapefile.md), with the vessel at sea.
**Cause.** Every part was saved again and claimed its name, and the latest claim beats the order of commits.
**Fix.** An index saves no other part, and carried parts claim only where a plain save would. See [the decision](../carried-versions.md).
**Test.** `tests/defects/checked/shapefiles-index-undoes-committed-edit.sh`, and `tests/defects/between-sites/new-shapes-undo-committed-edit.sh`.
**Cost.** A stale index may stay beside new shapes.
