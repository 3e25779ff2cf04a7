# After a stop, status did not say that a half-written new file was unfinished
Status: fixed

**How it showed.** Short seed 3 broke `WholeVersions` on starved cores. A node was stopped between two writes of a new file, and every site ended with two thirds of it, `committed`.

**Cause.** There were two. A stop must keep what has been written, and [the documents](../../docs/semantics.md#files-that-stay-open) say that a new file keeps its name. The checker did not know that.
They also say that status calls such a file unfinished. But it was marked so only after ten minutes of writing, and not when its node went first.

**Fix.** Growing content that the node made durable by itself has `Fate::Unfinished`, and is marked when its hold is broken off (`tree/src/local/hold.rs`).
The checker accepts half a new file only if a stop of its node broke off a write. It had the same gap for an editor that renames and creates, whose half becomes a copy.

**Test.** `tests/defects/saves/stop-calls-half-a-file-finished.sh` failed before, and passes now. The run's record now keeps every promise.

**Cost.** The formats have changed.
**Review.** Run with a kill in place of the stop, and with a file that had been renamed while open. Both sites called both files unfinished.
