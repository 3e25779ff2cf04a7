# Reading a database's conflict copy takes the original's log
Status: fixed

Found by an independent test with real clients. A look into the copy wrote the original's live log into it, and removed that log and its index. Both files lost commits.

**Cause.** A database's companions were looked for beside the name that it wants, which for a copy is the original's. Clearing up asked only whether the database was unlocked, and never whose log it was.

**Fix.** Companions are found beside the name that is shown (`View::shown_place`). A log is written into a database only if that is the version which its writer had locked: the node remembers it, and after a node's death the site's note of the last lock says so. Nothing is removed while any of the three files is locked. A copy that is used as a database claims no name.

**Test.** `clients/reading-database-copy-takes-originals-log.sh`. `clients/log-goes-only-into-its-own-database.sh` kills the program, and then the node.

**Cost.** A log whose database was replaced under its lock by `mv` stays where it is, as on a local disk.
