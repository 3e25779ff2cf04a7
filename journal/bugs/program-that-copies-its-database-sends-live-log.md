# A program that copies its own database sends its live log to other sites
Status: fixed

Found by an independent test with real programs. After the copy, other sites got the `-wal` file. A reader there recovered it, which left a conflict copy.

**Cause.** Closing any descriptor of a file ends the process's `fcntl` locks on it, and only that lock marked a database as in use.

**Fix.** If the owner still uses the index then, the node locks the database itself until the index is left (`keep_locked_for_index`). That also keeps other sites' versions from the name.

**Test.** `programs/program-that-copies-its-database-sends-live-log.sh`.

**Cost.** Two more rounds of the site log, also when such a program is killed.
