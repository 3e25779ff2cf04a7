# A save through an old handle overwrote another program's save in a file that was still open
Status: fixed

**How it showed.** Seed 1900026560 of the simulator. The handle's file had become a conflict copy, and its process had renamed another program's open file to the name. That program's save was then replaced with no copy.
**Cause.** The process had seen the version, by its id. But an open file's bytes change under one id.
**Fix.** A handle that takes a name back never overwrites a version that is still being written. That becomes a copy (`save_over`, `tree/src/local/stale.rs`).
**Test.** `an-old-handle-reclaims-a-name-that-is-being-written.ron` failed before, and passes.
**Cost.** A conflict copy in that case.
