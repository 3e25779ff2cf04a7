# An open file that has merged with another site's is published before its release
Status: open

**How it showed.** Seeds 1900096694 and 1900105128 of the simulator (`NoHalfWritten`). In both, a file that is still open merges with another site's file of the same bytes. A save through the handle then takes the name,
and the merged files become a copy, whose held state is published. In the first that state is empty. In the second it is another process's whole write.
**Cause.** Not traced in the code. The two count as one bug because their replays have the same shape.
**Fix.** None has been tried.
**Test.** `tests/defects/simulated/displaced-open-file-is-published-early.sh`, which is expected to fail.
**Cost.** None.
