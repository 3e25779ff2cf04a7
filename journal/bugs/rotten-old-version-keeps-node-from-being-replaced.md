# Rotten old version keeps node from being replaced
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A lone node's disk begins to fail, and spoils a small file that was deleted. The administrator adds a new server and removes the old one. That is refused, also with `--lose-files`: the new node "cannot copy a file that is damaged (see `hawser verify`)". `verify` says "Every file is sound", and names nothing. The site is left with two nodes, and so stops when the failing disk does. That lasts until the retention is over, and for good if a lasting record keeps the version.
**Harm.** Broken promise.
**Cause, by reading.** Crates/content/src/assembly.rs:369, `do_without`, gives up only chunks below a list. So crates/site/src/bytes/fill.rs:583, `copy`, ends `Unreadable` for a file of one chunk, and crates/site/src/voters.rs:286 asks for more than that, whatever `--lose-files` says, although the leaver has no sound copy either.
**A way to mend it.** Do not count what no node can read against a removal, as `fill_with_everything` already does for repairs.
**Test.** `tests/defects/sectors/rotten-old-version-keeps-node-from-being-replaced.sh`, which is expected to fail.
