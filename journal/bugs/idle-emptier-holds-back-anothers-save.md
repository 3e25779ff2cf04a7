# An idle program that had emptied a file held back another's whole save
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** The save stayed at its site while that program ran, and a crash made it a conflict copy.
**Cause.** The node did not tell that handle from a job's own output. Taking none for an output had [published halves](reopened-output-publishes-half-a-file.md).
**Fix.** A handle cannot be the saver's output if its opener still runs, and is neither the saver nor an ancestor of it (`strangers_to`, `fs/src/open/opening.rs`). Such a handle is not waited for.
If it writes again, it is a rewriter again.
**Test.** `tests/defects/saves/idle-emptier-holds-back-anothers-save.sh`, which failed without the fix.
**Cost.** A look in `/proc` when a file with other writers is emptied. A handle whose opener has ended, or is hidden, is still waited for.
