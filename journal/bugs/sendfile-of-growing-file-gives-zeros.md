# `sendfile` of a growing file sent zeros
Status: open

**How it showed.** Seed 221 of the audit, P10: a log ended with 18 zeros, the length of the line that another node had just appended. The reader's node was cut from a neighbour.
**Cause.** Not traced. Probably the node, once it is back, tells the kernel the new size before the old last page has been dropped. It is a relative of
[paused-node-sends-old-version](paused-node-sends-old-version.md).
**Fix.** Not reached. It was found in the last minutes of this work.
**Test.** `tests/defects/audited/sendfile-of-growing-file-gives-zeros.sh`, which is expected to fail. It showed in two runs of two, and not with `read`.
