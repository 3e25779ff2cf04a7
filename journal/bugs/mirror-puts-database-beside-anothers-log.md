# A mirror put a database beside the log of another
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The first program to open it wrote the other's pages into it.

**Cause.** New files were not checked against the logs in the tree.

**Fix.** No file is made at, or moved to, a name that has a log beside it. The pass lists it and exits with 1.

**Test.** `tests/defects/commands/mirror-puts-database-beside-anothers-log.sh`.

**Cost.** Two lookups for each new file.
