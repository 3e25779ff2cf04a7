# Closed descriptors lock stays for other nodes
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A program takes an open file description lock (`F_OFD_SETLK`, as QEMU's tools do), writes, and closes the file. Once that `close` has returned, the same is done on another node, and so on in turn. No fault.
**Harm.** About every second try fails with EAGAIN, "locked", though nobody has the file open. On one node, or with `flock` or `lockf`, none does.
**Cause, by reading.** Such a lock ends with the release, which the kernel sends after `close` has returned. A refused `flock` waits 0.1 s for that, but a refused `fcntl` does not (crates/fs/src/locks/mod.rs:95).
**Test.** `tests/defects/handles/closed-descriptors-lock-stays-for-other-nodes.sh`, which is expected to fail.
