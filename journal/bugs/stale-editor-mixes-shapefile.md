# A stale editor mixes a shapefile
Status: fixed

**Found by** a tester.
**How it showed.** A program saved the table of a layer that another site had changed under it. The layer had one site's shapes and the other's rows, and the copy was a lone table.
**Cause.** A stale save displaced only the file that it wrote.
**Fix.** Its entry also carries the earlier versions of the other parts, as forks that take the names. See [the decision](../carried-versions.md).
**Test.** `tests/defects/between-sites/stale-editor-mixes-shapefile.sh`.
**Cost.** The earlier parts land a moment after the save, and may have to be fetched.
