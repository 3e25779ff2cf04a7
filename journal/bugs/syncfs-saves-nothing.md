# `sync` and `syncfs` succeed, and save nothing
Status: fixed

**Found by** a reading of the admitted limits (K13).
**How it showed.** A line that was appended before `sync --file-system` is gone after a crash.
**Cause.** The node saves everything when it is asked to. But only a kernel with `FUSE_HAS_SYNCFS` asks an ordinary FUSE mount, and Linux 7.3 lacks that.
**Tried.** Keeping a dirty page on the mount, whose write-back the node would answer only after it had saved. The kernel does not wait for it: with the node paused, `syncfs` still returns at once.
**Fix.** [A `fuseblk` mount](../kernel.md#sync), which Linux asks from 6.18. On an older kernel the node does not start unless that risk is accepted.
**Test.** `tests/defects/admitted/syncfs-saves-nothing.sh` and `kernel/service-loses-synced-writes.sh`, which failed before.
