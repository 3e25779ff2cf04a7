# `restore --since` misses a delete that was made under a slow clock
Status: open

**How it showed.** It was left by the fix of [restore-follows-wrong-clock](restore-follows-wrong-clock.md).
**Cause.** A site does not record when it heard of a delete, so `--since` goes by the deleter's clock.
**Fix.** None yet.
**Test.** `tests/defects/admitted/restore-since-misses-slow-clocks-delete.sh` showed it at d4c99df, and is expected to fail.
**Cost.** None.
