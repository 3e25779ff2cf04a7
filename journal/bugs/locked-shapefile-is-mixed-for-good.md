# A locked shapefile is mixed for good
Status: fixed

**Found by** a tester.
**How it showed.** A part was saved while [the locked table had fallen behind](locked-shapefile-part-falls-behind.md), and every site got that mixture under the real names.
**Cause.** An entry waited for a lock only in a git directory or a marked folder. In a shapefile only the locked part was frozen.
**Fix.** At level 6 an entry also waits for a lock on a part of a shapefile.
**Test.** `tests/defects/recorded/locked-shapefile-is-mixed-for-good.sh`.
**Cost.** A viewer's lock on one part keeps the whole layer as it was at that site.
