# A shapefile's locked part falls behind
Status: fixed

**Found by** a tester.
**How it showed.** A program held a lock on a table while another site saved the layer. The new shapes were shown beside the old table.
**Cause.** An entry waited for a lock only in a git directory or a marked folder. In a shapefile only the locked part was frozen.
**Fix.** At level 6 an entry also waits for a lock on a part of a shapefile.
**Test.** `tests/defects/recorded/locked-shapefile-part-falls-behind.sh`.
**Cost.** A viewer's lock on one part keeps the whole layer as it was at that site.
