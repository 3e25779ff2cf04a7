# An `fsync` waited half a second for a handle that its own program still had mapped
Status: fixed

**Found by** a run of fsx that [met its time limit](tests-that-failed-now-and-then.md).
**Cause.** Since 767a67ac an `fsync` waits for the release that follows a close, so that `job >file; sync file` finishes the file. It did so for its own process too.
**Fix.** It waits only for other programs, since 98c6e29e.
**Test.** `tests/defects/clients/fsync-waits-only-for-anothers-release.sh`, which demands both the wait and its exception.
**Cost.** None known.
