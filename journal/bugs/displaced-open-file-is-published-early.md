# An open file that has merged with another site's is published before its release
Status: fixed

**How it showed.** Seeds 1900096694 and 1900105128 of the simulator (`NoHalfWritten`). In both, a file that is still open merges with another site's file of the same bytes. A save through the handle then takes the name,
and the merged files become a copy, whose held state is published. In the first that state is empty. In the second it is another process's whole write.
**Cause.** The other site's file is unseen, so the save kept all that had the name as a copy. That included the caller's own file, with its hold, whose release then published a state that had been written over.
**Fix.** The merged files are parted. Those that are still being written take the save, and only the others become the copy, or stay one (`part_open_from_whole`, `tree/src/local/stale.rs`). So the file also keeps its history.
**Test.** `tests/defects/simulated/displaced-open-file-is-published-early.sh` failed before, and passes. `an-open-copy-that-has-merged-takes-its-name-back.ron` reaches the same code for a copy, and passed before too.
**Cost.** None.
**Review.** Only the change was read, and nothing was run. No flaw was found.
