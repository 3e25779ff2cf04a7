# After a pause, a seek found the old end of a file
Status: fixed

**How it showed.** A line that was added there overwrote one that another node had saved.
**Cause.** When the node took back attributes that it had lent, the kernel also discarded the answer that it was waiting for, and went on with the size and pages that it had.
**Fix.** The kernel is lent no attributes, so none are taken back. See [What the kernel may keep](../fresh-reads.md#what-the-kernel-may-keep).
**Test.** `tests/defects/nodes/paused-node-overwrites-saved-line.sh`, which failed before and passes now.
**Cost.** Each step of a path costs another request, and one more for its access list unless the caller owns it. An open took 0.90 ms against 0.51 when that was last measured.
**Review.** Run with cuts in place of the pause, and with the file mapped on that node. In four rounds each seek found the new end, and no line was lost.
