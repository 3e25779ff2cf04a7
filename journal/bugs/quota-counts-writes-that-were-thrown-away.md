# A quota counted writes that had been thrown away
Status: fixed

**Found by** an independent test of the core.
**How it showed.** Saves were refused at "6 B of 1.0 MB" while anybody had the file open.
**Cause.** The room that was kept for an open file only ever grew.
**Fix.** Each count lowers it to the size that the file has now.
**Test.** `tests/defects/core/quota-counts-writes-that-were-thrown-away.sh`, which failed without the fix.
**Cost.** None known.
