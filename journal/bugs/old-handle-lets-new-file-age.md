# A new file that was saved through an old handle no longer counted as new
Status: fixed

**How it showed.** Seed 2000013401 of the simulator (`SameFile`). The file was then renamed over another, which became a move and not a new version of that. Nothing was lost.
**Cause.** Only a save to a file that was still shown counted as its last use.
**Fix.** Every save does (`save`, `tree/src/local/save.rs`).
**Test.** `a-save-through-an-old-handle-keeps-its-file-new.ron` failed before, and passes.
**Cost.** None.
**Review.** Only the change was read, and nothing was run. No flaw was found.
