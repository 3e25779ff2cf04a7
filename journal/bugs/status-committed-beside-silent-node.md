# `status` says `committed` of a file that has unsaved writes on a silent node
Status: fixed

**Found by** an independent test of a suspicion.
**How it showed.** A logger has unsaved writes on one node of three, and `hawser status` on another says so. The logger's node is paused for a moment, and the same question is answered with `committed`, with no word of a doubt. After the pause it is not committed again. In the control nothing is paused.
**Cause,** by reading. crates/node/src/open_files.rs takes a node that has not answered within `ANSWER_LIMIT` to have no such writes.
**Fix.** Until a node that does not answer has been given up, `status PATH` and the console say `unknown`, and `all_committed` is null. `state` still speaks of the saved version (P15). A node that has been given up has lost its open files, and is not counted.
**Test.** `tests/defects/suspected/status-committed-beside-silent-node.sh`.
**Cost.** For about ten seconds after a node has died, and whenever one takes over a second to answer, there is no verdict.
