# `sendfile` of a growing file sent zeros
Status: fixed

**How it showed.** Seed 221 of the audit, P10: a log ended with 18 zeros, the length of the line that another node had just appended. The reader's node was cut from a neighbour.
**Cause.** The kernel fills the rest of a file's last page with zeros. From any answer with attributes it takes the new size first, and drops the pages afterwards
(`fuse_change_attributes`). A `sendfile` in between has the new size and the old page.
**Fix.** The node notes at what size it gave out the last page. If the file has outgrown that, a refresh has the pages dropped before it tells the size, and
[other answers wait for it](busy-node-sends-old-version.md).
**Test.** `tests/defects/audited/sendfile-of-growing-file-gives-zeros.sh` failed before and passes now.
**Cost.** Such a refresh takes one more lookup and one message.
