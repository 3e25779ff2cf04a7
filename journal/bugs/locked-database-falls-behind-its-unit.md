# A marked folder's later changes show ahead of a database that is locked
Status: open

**Found by** a tester of [held entries](../arrivals.md).
**Cause.** A lock freezes a file after its entry has been admitted, so the entries that follow in its unit do not wait.
**Test.** `tests/defects/arrivals/locked-database-falls-behind-its-unit.sh`, which is expected to fail.
