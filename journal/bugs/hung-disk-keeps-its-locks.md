# A node whose disk hung kept its locks for ever
Status: fixed

**How it showed.** It could apply nothing, so its program could neither work nor unlock, yet it was listed as a sound `follower`.
**Cause.** As in [leader-with-hung-disk](leader-with-hung-disk.md).
**Fix.** Such a node is now `catching-up`, and is given up like one whose disk is full.
**Test.** `tests/defects/nodes/hung-disk-keeps-its-locks.sh` failed before, and passes now.
**Cost.** See [leader-with-hung-disk](leader-with-hung-disk.md).
**Review.** Run with the holder on the leader, and a write of its own staged. Another node had the lock after 14 s, and saved. Once the disk was thawed, the old holder's write, `fsync` and close
failed with `EIO`, and all three nodes had the new holder's bytes.
