# A pause lost unsynced commits of a connection that never unlocks
Status: fixed

**Found by** an independent test of the mount, SQLite and Samba.
**How it showed.** With `locking_mode=exclusive` and `synchronous=normal`, a row was gone after its node had been paused for over 10 s.
**Cause.** Such a commit ends in no call but a write, so it was still staged when the lock was lost.
**Fix.** The write that ends a commit frame, or that voids a journal, saves it, and fails if the lock is lost. The database is saved before its log or journal is voided (`fs/src/sqlite/unsynced.rs`).
With `synchronous=off` and no journal on disk, nothing marks such a commit. The README lists that.
**Test.** `tests/defects/clients/pause-drops-exclusive-commits.sh` and `pause-drops-unsynced-commits.sh`.
**Cost.** Each commit of such a connection takes a save, or three with a journal, as with `synchronous=full`.
