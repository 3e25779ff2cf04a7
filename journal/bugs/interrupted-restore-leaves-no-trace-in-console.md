# A restore that was broken off left no record and no button
Status: fixed

**Found by** an independent test of the console in a browser (C4, C10, C11).

**How it showed.** After a stop half-way, the folder looked finished. No deleted folder whose name was in use had a button, and a name that is not UTF-8 could not be restored.

**Cause.** Jobs were only in memory. The page listed only free names, and sent them as they are displayed.

**Fix.** A job leaves a note in the data directory until it succeeds. The page gets each name's bytes, and deleted directories whose names are in use.

**Test.** The scenes `broken_off` and `deleted` of `tools/e2e/tests/browser.py`.

**Cost.** Two syncs for each job.
