# `status` says `committed` of a file that has unsaved writes on a silent node
Status: open

**Found by** an independent test of a suspicion.
**How it showed.** A logger has unsaved writes on one node of three, and `hawser status` on another says so. The logger's node is paused for a moment, and the same question is answered with `committed`, with no word of a doubt. After the pause it is not committed again. In the control nothing is paused.
**Cause,** by reading. crates/node/src/open_files.rs takes a node that has not answered within `ANSWER_LIMIT` to have no such writes.
**Fix.** None has been tried.
**Test.** `tests/defects/suspected/status-committed-beside-silent-node.sh`, which is expected to fail.
