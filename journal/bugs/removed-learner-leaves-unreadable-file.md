# After the removal of a node without a vote, a site showed a file that no node had
Status: fixed

**How it showed.** `removing-a-silent-node-drops-only-copy.sh` failed in 3 of 20 runs on a busy machine. After `node remove --lose-files` the file was still listed,
could not be read, and `hawser wait` succeeded.

**Cause.** A site looks for lost bytes only when it has lost a voter. After a recovery the other survivors have no vote at first, and one of them may have the only copies.

**Fix.** The site records all its nodes, and whether each votes. It looks when one has gone or has lost its vote (`site/src/bytes/missing.rs`).

**Test.** `tests/defects/bytes/removed-learner-leaves-unreadable-file.sh` failed before, and passes now.

**Cost.** One more walk of the tree when a node without a vote is removed. The formats on disk and on the wire have changed.
