# `sync` and `syncfs` succeed, and save nothing
Status: tried and failed

**Found by** a reading of the admitted limits (K13).
**How it showed.** A line that was appended before `sync --file-system` is gone after a crash.
**Cause.** The node saves everything when it is asked to. But only a kernel with `FUSE_HAS_SYNCFS` asks an ordinary FUSE mount, and Linux 7.3 lacks that.
**Tried.** Keeping a dirty page on the mount, whose write-back the node would answer only after it had saved. The kernel does not wait for it: with the node paused, `syncfs` still returns at once.
**Left to try.** Recent kernels ask a `fuseblk` mount. That needs a block device for each node, and the machine's `sync` then waits for the site's majority.
**Test.** `tests/defects/admitted/syncfs-saves-nothing.sh`, which is expected to fail.
