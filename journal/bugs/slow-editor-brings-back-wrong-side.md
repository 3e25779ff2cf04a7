# A slow editor's save brought back the wrong side of a conflict
Status: fixed

**How it showed.** Seed 1900013775 of the simulator. A user kept the original of a conflict, and at once saved it with a program that deletes the file and is slow to make it anew. The side that had been given up came back as a copy.
**Cause.** The editor had deleted a version that never reached the log. [The rule for slow editors](slow-stale-editor-leaves-no-copy.md) then looks at the branch that was deleted last, and both sides had gone in one entry.
**Fix.** Of those, it takes the one that had the name (`deleted_here`, `tree/src/local/stale.rs`).
**Test.** `an-editor-settles-a-conflict-and-saves-slowly.ron` failed before, and passes.
**Cost.** None known.
