# Removing a node that only the asking node could not reach lost its open files
Status: fixed

**Found by** an independent test of the core, by reading.
**How it showed.** With two followers cut apart, `hawser node remove` at one dropped a logger's lines on the other, with no `--lose-files`.
**Cause.** The asking node alone decided that the other was down, and so did not have it save.
**Fix.** It asks its neighbours, and waits while any of them hears that node (`site/src/bytes/departure.rs`).
**Test.** `tests/defects/core/node-remove-across-cut-drops-open-files.sh`, which failed without the fix.
**Cost.** One more round of messages. Across such a cut the command waits, unless it is run at another node or given `--lose-files`.
