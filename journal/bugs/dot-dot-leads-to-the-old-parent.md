# `..` led to the old parent of a directory that another node had moved
Status: fixed

**How it showed.** A shell read and overwrote another project's drawing.
**Cause.** The kernel answers `..` by itself, and nothing made it move its entry.
**Fix.** The node looks the new path up on its own mount, and answers that lookup with the id that the kernel has, so that the kernel moves the directory. If the node's user may not look there, the old entry answers `ESTALE` instead.
**Test.** `tests/defects/history/dot-dot-leads-to-the-old-parent.sh`, which failed before and passes now.
**Cost.** Where the node is not root and the new place is closed to it, a process that stands in the directory must enter it again.
**Review.** An independent review tried `../..` through 60 moves by another node, and a move by another site. Both held.
