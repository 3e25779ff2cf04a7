# Saving one part takes a shapefile's commit back
Status: fixed

**Found by** a tester.
**How it showed.** A committed `.shp` was called tentative for a whole voyage, because somebody else had saved a `.prj` beside it.
**Cause.** It had been saved again, and status went by the new version.
**Fix.** A carried version is committed if its original is, unless it has claimed its name. See [the decision](../carried-versions.md).
**Test.** `tests/defects/checked/saving-one-part-takes-shapefiles-commit-back.sh`, and `tests/defects/between-sites/new-shapes-undo-committed-edit.sh`.
**Cost.** Status reads one row for each time that the part has been carried since its last commit.
