# An interrupted restore left half a file under its name
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After SIGTERM one file was short, and nothing said which.

**Cause.** Files were written under their own names.

**Fix.** They are renamed when whole. The disk is still synced only at the end, so after a power cut in a restore, begin it again.

**Test.** `tests/defects/commands/interrupted-backup-restore-leaves-half-a-file.sh`.

**Cost.** A rename for each file.
