# A disk that has no inodes left raises no alarm
Status: fixed

**Found by** an independent test of the service.
**How it showed.** The node's file system has free blocks, but no inodes. Once the open pack is full, even a save of 1 MB fails with ENOSPC, and the log says that "the disk is completely full". `hawser status` has no alarm, and `/health` says "ok". In the control the disk is filled with bytes.
**Cause,** by reading. `full_disk` in crates/site/src/bytes goes by free bytes alone, and not by the writes that have been refused.
**Fix.** `disk-full` is also raised while fewer than 100 inodes, and less than a hundredth of all, are free.
**Test.** `tests/defects/service/disk-without-inodes-raises-no-alarm.sh`.
**Cost.** None.
