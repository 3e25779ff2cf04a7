# Stopping a site node by node loses writes on a node with many open files
Status: fixed

**Found by** an independent test of shutdowns and rights.
**How it showed.** An office is shut down, node after node. On the last, 60 idle programs have 1,000 handles each, and a logger has just written a line. The line is lost. In the control those handles are only for reading.
**Cause.** at a neighbour's farewell, crates/node/src/last_saves.rs calls `Mount::save_last_writes`. Before that pauses or saves anything, it waits for `site.confirmed()` and drops the pages once for each handle that could be mapped, one after another. The neighbour leaves after 10 s, `confirmed()` then never returns, and writes are neither saved nor made to wait.
**Fix.** It was a regression. Plain writes are saved before the pages of mappings are collected, and those once for each file.
**Test.** `tests/defects/core/shutdown-with-many-handles-drops-last-writes.sh`.
**Cost.** None. If collecting them takes over 10 s, what is written meanwhile is still lost, which the README lists.
