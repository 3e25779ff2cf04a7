# An import brought a log beside a database that was not its own
Status: fixed

**How it showed.** Found by a tester of the fixes. The database in the tree had been restored, copied back or imported from a newer copy. One of its 21 rows was left.
**Cause.** The fix of [import-again-undoes-database-commits](import-again-undoes-database-commits.md) took any first version for the source's own, and did not look at hard links.
**Fix.** A log is also left out if the import has found its database to differ, and every file is checked (`pack` in `import/src/packer.rs`).
**Test.** `tests/defects/history/import-brings-log-of-another-database.sh` showed it before, and holds now.
**Cost.** An import remembers up to a million paths that differ. If the source has the log before such a database, it still comes in.
**Review.** By a tester, of the fix as it then was: Fixed only if the source lists the database first. A plain import of a directory damaged 6 of 10 databases, against 10 of 10 on start (import-brings-log-that-is-listed-first).
