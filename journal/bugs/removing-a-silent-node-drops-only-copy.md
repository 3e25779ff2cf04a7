# Removing a node that was silent dropped the only copy of a file
Status: fixed

**How it showed.** An independent review of [node-remove-drops-only-copies](node-remove-drops-only-copies.md) recovered a site from a node whose disk
was full. The other survivor had the only copy of a file, was silent for four seconds, and was removed without a word.

**Cause.** A node that was down was taken to have nothing that the others lack. That is false after a recovery.

**Fix.** Before a node that is down is removed, the tree is walked for files that are on none of the others. If there are any, the command is refused
unless it is given `--lose-files`. If the node comes or goes meanwhile, the removal begins again.

**Test.** `tests/defects/bytes/removing-a-silent-node-drops-only-copy.sh` failed before, and passes now.

**Cost.** One more walk of the tree when a dead node is removed, and a new option.

**Review.** An independent review played the story again, and again with the survivor restarted and given room. The removal was refused both times.
