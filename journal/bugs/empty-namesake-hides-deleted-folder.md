# A restore of a folder succeeded and brought back no file
Status: fixed

**Found by** an independent test of the console in a browser (C3).

**How it showed.** A folder was deleted, and its name later made and removed again. Only the empty one came back.

**Cause.** The line was drawn at the last directory of that name.

**Fix.** It is drawn at the last one from which anything was deleted.

**Test.** `tests/defects/console/empty-namesake-hides-deleted-folder.sh`.

**Cost.** None.
