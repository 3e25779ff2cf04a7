# A file called NAME-journal stays aboard, and wait passes over it
Status: fixed

Found by an independent check of the promises. While a script held `flock` on `voyage`, a save of `voyage-journal` stayed at its site, and `hawser wait` exited 0.

**Cause.** Any lock made a file a database, and its namesakes companions.

**Fix.** `role_of` asks for SQLite's own lock.

**Test.** `ledger/file-named-journal-is-passed-over-by-wait.sh`.

**Cost.** SQLite built to use `flock` or lock directories is treated like any other program.
