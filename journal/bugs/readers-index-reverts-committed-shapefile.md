# A reader's index reverts a committed shapefile
Status: fixed

**Found by** a tester.
**How it showed.** A user who could write no part made an index while the owner's edit was on its way. The edit became a conflict copy at every site.
**Cause.** Every part was saved again and claimed its name, and the latest claim beats the order of commits.
**Fix.** An index saves no other part, and carried parts claim only where a plain save would. See [the decision](../carried-versions.md).
**Test.** `tests/defects/between-sites/readers-index-reverts-committed-shapefile.sh`.
**Cost.** A stale index may stay beside new shapes.
