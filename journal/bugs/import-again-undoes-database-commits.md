# Repeating an import brought an old log back beside a live database
Status: fixed

**How it showed.** Found by a tester of the operator's tools. The import left the database out, but not its `-wal` file. The next reader wrote that over 20 commits.
**Cause.** A log was taken for a file like any other.
**Fix.** A file that is named like a database's companion is left out, and reported, if that database has been changed in the tree or is locked (`is_stale_log` in `import/src/packer.rs`).
**Test.** `tests/defects/history/import-again-undoes-database-commits.sh` showed it before, and holds now.
**Cost.** A file that only happens to have such a name must then be copied by hand. [More was needed](import-brings-log-of-another-database.md).
**Review.** By a tester, of the fix as it then was: Holds straight after a commit, for an archive with the database twice, and after removing the files. It misses restored, copied or newer databases and hard links (import-brings-log-of-another-database).
