# A mirror moved an open database away from its log
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The pass exited 0, and confirmed transactions were in no database.

**Cause.** Only replacing and removing looked whether a file was in use.

**Fix.** Moving does too. The companions of a database in use are left alone likewise.

**Test.** `tests/defects/commands/mirror-moves-database-from-its-log.sh`.

**Cost.** The rename of a file in use waits for a later pass.
