# An editor that has read one byte of another site's version saves over it with no copy
Status: fixed

**Found by** an independent test of a suspicion.
**How it showed.** An editor loads two drawings, and the vessel's versions arrive. It reads the first byte of one, which is the same in both versions, and calls only posix_fadvise(WILLNEED) on the other. It then saves its stale text. The vessel's versions have no copy and no record; only the history has them. In the control it does not glance. docs/conflicts.md admits "any part", so only the second case, in which nothing was read, decides.
**Cause.** The first request for any bytes was proof, and the kernel's reading ahead comes through the caller's handle.
**Fix.** A handle counts the bytes that it has read of another site's version (`fs/src/editors/perusal.rs`). All are proof, over half are a guess, and fewer change nothing. Pages for the kernel's cache count only if the process has mapped the file.
A handle that has read a part may patch that part. If it writes over other bytes it leaves a record, and over most of them a copy. SQLite is exempt, since it reuses free pages unread.
**Test.** `tests/defects/suspected/glance-passes-for-reading.sh` and `tests/defects/saves/backup-or-glance-leaves-no-copy.sh` failed before.
**Cost.** A program that reloads no more than half of a file through any one descriptor, and then replaces it, leaves a needless copy. Mapping another site's file takes one look at `/proc`.
Before Linux 6.6 all reads are for the cache, so what the kernel reads ahead still counts there.
