# A save through an old handle overwrote a colleague's save that its program had seen only half-written
Status: fixed

**How it showed.** A kept history of the simulator, with a few steps changed at random (`OwnSaves`). The handle's file had become a conflict copy. The colleague's save, in the file that had the name, was then only in the history.
**Cause.** A version keeps its id while it is being written. [The earlier fix](old-handle-overwrites-open-successor.md) held only until it was closed.
**Fix.** The version that has the name is kept as a copy, unless the save has the same bytes (`save_over`, `tree/src/local/stale.rs`).
**Test.** `an-old-handle-saw-its-successor-only-half-written.ron` and `an-old-handle-saves-after-its-process-has-read-the-holder.ron` failed before, and pass.
**Cost.** A program that has really read that version, and then saves through its old handle, leaves a needless copy.
**Review.** Only the change was read, and nothing was run. No flaw was found.
