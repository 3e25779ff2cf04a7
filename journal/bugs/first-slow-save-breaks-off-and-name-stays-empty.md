# A save that breaks off between its renames leaves another site's edit under the backup's name
Status: open

**Found by** an independent test of a suspicion.
**How it showed.** The office saves a drawing by way of hull.previous, and its node is killed between the two renames. A vessel has edited hull.dwg meanwhile. After the sites meet, neither has a hull.dwg. The vessel's work is called hull.previous, and no record says so. Nothing is lost. In the control the save ends.
**Cause,** by reading. crates/tree/src/local/astray.rs, `due_copies`, makes a copy only once a new file has taken the old name. Until then the calls are those of a plain rename.
**Fix.** None has been tried.
**Test.** `tests/defects/suspected/first-slow-save-breaks-off-and-name-stays-empty.sh`, which is expected to fail.
