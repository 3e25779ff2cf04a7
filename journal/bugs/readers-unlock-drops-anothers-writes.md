# On a full disk, a reader's unlock threw another user's writes away
Status: fixed

**How it showed.** It had been suspected from reading. A user who could only read took a shared lock and gave it up, and the writer's `fsync` failed after there was room again.
**Cause.** If the save at an unlock is refused, the writes are dropped, since they must not be saved later without the lock. That was done whoever had made them.
**Fix.** They stay staged if the lock's user has made none of them. Root's locks are as before, since root may be locking for a program that runs as anybody.
**Test.** `tests/defects/locks/readers-unlock-drops-anothers-writes.sh` failed before and passes now.
**Cost.** None known.
**Review.** Run with an `fcntl` lock and an exclusive `flock` that end by a close, and it held. From reading only: a reader who is root, or the writer's own user, still has the writes dropped, and the writer is told.
