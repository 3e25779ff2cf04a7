# Removing a running node loses the last writes to its open files
Status: fixed

Found by an independent test of a site's nodes. A logger's lines and SQLite's confirmed transactions were gone after `hawser node remove`.

**Cause.** The node tried to save only when it stopped, and by then it was no member.

**Fix.** The last step before a removal is fixed asks the node to save, as at SIGTERM (`site/src/bytes/departure.rs`). Writes wait from then on, unless the removal is called off. A failure or no answer refuses the removal, unless `--lose-files` is given.

**Tests.** `site/node-remove-drops-open-files`, and `a_node_that_cannot_save_its_open_files_stays_and_takes_writes_again`.

**Cost.** One more message between nodes. After a removal that is called off, that node's writes wait a second.
