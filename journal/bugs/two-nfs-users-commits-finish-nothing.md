# Through NFS, a file that two users had both synced stayed at its site
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** Each wrote the first record, and then each called `fsync`. The other site got nothing. It was a regression, from 73ff3680, and was in no release.
**Cause.** A commit beside another user's writes made the bytes durable, but did not note that its own user had finished. So each waited for the other.
**Fix.** It finishes that user's handles, as a local `fsync` beside another program does (`sync_as`, `fs/src/open/closing.rs`).
**Test.** `tests/defects/clients/two-nfs-users-commits-finish-nothing.sh`, which failed without the fix.
**Cost.** None known.
