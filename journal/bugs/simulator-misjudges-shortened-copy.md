# The simulator reports a lost save when copies with shortened names are deleted
Status: fixed

**How it showed.** Seed 1900099700 of the simulator (`NoLostSave`). A file with a very long name has two conflict copies. Two sites each delete a different one, which they show. Both go, and the check says that one was kept.
**Cause.** The check's. It found a copy's original by spelling, which a shortened name has lost, and so took the other copy for the side that was kept. Each delete
keeps the original, as [the rules](../../docs/conflicts.md#conflict-copies) say, and the original is there at the end. For the same reason the check demanded nothing when a long name had one copy.
**Fix.** It finds the original by the hash in the shortened name (`other_side`, `crates/sim/src/check/called.rs`).
**Test.** `tests/defects/simulated/simulator-misjudges-shortened-copy.sh` failed before, and passes. `two-sites-delete-opposite-sides-under-a-shortened-name.ron` has the case that was not checked.
**Cost.** None.
