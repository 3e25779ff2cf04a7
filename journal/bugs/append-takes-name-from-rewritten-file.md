# An append put a corrected file aside
Status: fixed

**Found by** an independent test of the core.

**How it showed.** Two sites' appends had once overlapped. One corrected its side with `sed -i`, and the other's next line made that a conflict copy.

**Cause.** A rewrite was looked for only before the point at which the sides had parted.

**Fix.** The other side must also still hold the last 4 KiB of each of its recent versions, at the same offset. That remains a guess: a correction of the same length
further up, one that 64 appends have followed, or one that is a third site's first save of the file, is missed. The corrected file is then the copy, and nothing is lost.

**Test.** `tests/defects/core/append-takes-name-from-rewritten-file.sh`.

**Cost.** Up to 128 small reads for an append that goes to its own side.
