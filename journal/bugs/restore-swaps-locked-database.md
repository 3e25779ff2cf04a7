# `restore --version` replaced a database in the middle of a transaction
Status: fixed

**How it showed.** Found by a tester of the operator's tools. The restore and the program's commit both succeeded, and the database was malformed.
**Cause.** It refused only a file with durable writes that were still held.
**Fix.** It also refuses a file that is locked at this site, or whose database is, one with unsaved writes on any node, and one with a `-wal` or `-journal` file that is not empty (`replace` in `node/src/restore/mod.rs`).
**Test.** `tests/defects/history/restore-swaps-locked-database.sh` showed it before, and holds now.
**Cost.** Programs must let go of a file before a version of it is restored.
**Review.** By a tester, of the fix as it then was: Its test holds. A restore from a second node was refused for unsaved writes and for a flock, and worked after the close.
