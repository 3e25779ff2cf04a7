# An earlier release called a backup sound that it could not read
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `verify` and `rebuild` exited 0, and `restore` panicked.

**Cause.** Nothing looked at the level of a backup's rows.

**Fix.** Opening a backup, and making one, refuses a level that the release does not know.

**Test.** `tests/defects/commands/earlier-release-passes-backup-it-cannot-read.sh`.

**Cost.** None.
