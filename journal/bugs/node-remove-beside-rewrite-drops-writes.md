# A removed node dropped three seconds of writes if a script was rewriting a file there
Status: fixed

**Found by** an independent test of the core.
**How it showed.** A logger's lines and SQLite's confirmed transactions were gone after `hawser node remove`.
**Cause.** A removed node ended its pause to save any named file that looked unsaved. An open with `O_TRUNC` makes one.
**Fix.** A pause for a removal is never ended by stopping, and a node whose site log has stopped does not try to save (`node/src/last_saves.rs`).
**Test.** `tests/defects/core/node-remove-beside-rewrite-drops-writes.sh`, which failed without the fix.
**Cost.** None known.
