# The simulator reports a lost save when copies with shortened names are deleted
Status: open

**How it showed.** Seed 1900099700 of the simulator (`NoLostSave`). A file with a very long name has two conflict copies. Two sites each delete a different one, which they show. Both go, and the check says that one was kept.
**Cause.** Perhaps the check's: by reading, it cannot find the original of a copy whose name has been shortened. In the replay, the missing save is one that a user deleted. Until the check is mended, a fault of Hawser's is not ruled out.
**Fix.** None has been tried.
**Test.** `tests/defects/simulated/simulator-misjudges-shortened-copy.sh`, which is expected to fail.
**Cost.** None.
