# After a pause, an open file read as it had been
Status: fixed

**How it showed.** A read that began after another node's save had returned gave the old bytes.
**Cause.** When the node took back attributes that it had lent, the kernel also discarded the answer that it was waiting for, and went on with the size and pages that it had.
**Fix.** The kernel is lent no attributes, so none are taken back. See [What the kernel may keep](../fresh-reads.md#what-the-kernel-may-keep).
**Test.** `tests/defects/nodes/paused-node-reads-old-version.sh`, which failed before and passes now.
**Cost.** As for [paused-node-overwrites-saved-line](paused-node-overwrites-saved-line.md).
