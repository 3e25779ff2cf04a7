# A new part of a shapefile opens its withheld rows
Status: fixed

**Found by** a tester.
**How it showed.** A colleague who was refused a table's old rows made an index, and could then read them. So could everybody, later.
**Cause.** Saving one part saved the others again, as new versions that nothing concealed.
**Fix.** An index saves no other part. A part that is carried along with any other inherits its original's concealment. See [the decision](../carried-versions.md).
**Test.** `tests/defects/between-sites/new-shapefile-part-opens-withheld-rows.sh`, and `tests/defects/between-sites/new-shapes-open-withheld-rows.sh`.
**Cost.** A stale index may stay beside new shapes.
