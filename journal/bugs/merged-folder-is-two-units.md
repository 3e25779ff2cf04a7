# Merged folder is two units
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** While Skarv is at sea, both sites make a folder `chart`, and Skarv saves an `index` in its own. The two show as one, which is then marked with `hawser unit`. Much later Bergen saves a large tile there, and then the index, which names it.
**Harm.** Skarv shows the new index without the tile, a state that Bergen never had. Nothing tells this folder from any other marked one.
**Cause, by reading.** A unit is named after one directory object (crates/tree/src/local/units.rs:62). Merged folders stay two objects for good. New files go into the first and the index is in the second, so their entries are in different units.
**Test.** `tests/defects/between-sites/merged-folder-is-two-units.sh`, which is expected to fail.
