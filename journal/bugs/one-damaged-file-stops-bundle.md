# One damaged file kept a whole bundle from being written
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `bundle export` ended at that file each time, named none, and threw its part away.

**Cause.** `Site::hold` succeeds for content that is held and damaged. The read after it ended the export.

**Fix.** The file is left out and named by its path, and the export exits with 1. Damage to an earlier version only makes the file go whole.

**Test.** `tests/defects/operator/one-damaged-file-stops-bundle.sh`.

**Cost.** None.
