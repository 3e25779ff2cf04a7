# A restore onto a new file system stopped at `lost+found`
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Nothing after that name came out, or was listed.

**Cause.** The directory passed for empty, and any failure to make a name ended the run.

**Fix.** The existing `lost+found` is used. A name that the disk refuses is listed, and the rest comes out.

**Test.** `tests/defects/commands/backup-restore-stops-at-lost-and-found.sh`.

**Cost.** None.
