# A file that was only named like a database's index was deleted after a crash
Status: fixed

**How it showed.** Found by a tester of the clients. A logger held `flock` on `hull`, and appended to `hull-shm` with `fsync`. After its node was killed, that file was gone.
**Cause.** Any lock on `NAME` made `NAME-shm` an index, which a crash drops.
**Fix.** Only SQLite's own lock on the database, on this node, does that now (`role_of` in `fs/src/database/mod.rs`). Any other such file is kept.
**Test.** `tests/defects/saves/file-named-like-index-loses-its-save.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Its test holds. A real WAL database whose node was killed three times kept every commit, and left no stray index or conflict.
