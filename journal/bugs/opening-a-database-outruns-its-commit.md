# Opening up a database let others read rows that had been deleted
Status: fixed

**Found by** an independent test of the core.
**How it showed.** A `chmod` of a database in WAL mode reached another site before the commit that had removed a secret.
**Cause.** Opening up passed over databases, whose commits leave only every few seconds.
**Fix.** It shares the commits first, and fails if it cannot.
**Test.** `tests/defects/core/opening-a-database-outruns-its-commit.sh`.
**Cost.** Such a `chmod` or move reads the logs of the open databases that it opens up.
