# Shutting a site down beside a full node lost the writes to open files
Status: fixed

**Found by** an independent test of the core.
**How it showed.** Three nodes were stopped in turn, the full one last. Lines and confirmed transactions on the second were gone.
**Cause.** At a neighbour's farewell a node counted all that were up as staying, though they had no vote or could store nothing. It also did without its pause if a write took over 1 s, ended it 3 s later if the neighbour was still there, and left out the pages of mappings.
**Fix.** A node saves at every farewell. It asks who is staying, and counts only voters that apply the log. A full node does apply it, so it asks for room too. Without a majority that can store a save, or one that refuses it, it saves as at its own stop, and pauses until there is one. One task handles farewells and removals in turn, so there is one pause (`node/src/last_saves.rs`). `shutdown-drops-neighbours-last-writes` has the mapping, and a logger that goes on writing. The two time limits went with the old code, and have no test.
**Test.** `tests/defects/core/shutdown-beside-full-node-drops-open-files.sh`, which failed without the fix.
**Cost.** A stop waits for the neighbours' saves, for 10 s at most. With one node of three full and another stopped, writes wait.
