# Folder moved into unit falls behind
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** `chart` is marked with `hawser unit`. A program at Bergen renders tiles in a scratch folder, renames that to `chart/tiles` when it is done, and then saves `chart/index`, which names them. The tiles take long to reach Skarv.
**Harm.** Skarv shows the new index beside an empty `tiles`, a state that Bergen never had, and `status` says that nothing waits.
**Cause, by reading.** The move of a directory belongs to no unit and names no version (crates/tree/src/local/after.rs:58), and the tiles were saved outside the unit. The manual lets the folder itself show at once, but here the *later save* in the unit waits for nothing either.
**Test.** `tests/defects/between-sites/folder-moved-into-unit-falls-behind.sh`, which is expected to fail.
