# A save that breaks off between its renames leaves another site's edit under the backup's name
Status: fixed

**Found by** an independent test of a suspicion.
**How it showed.** The office saves a drawing by way of hull.previous, and its node is killed between the two renames. A vessel has edited hull.dwg meanwhile. After the sites meet, neither has a hull.dwg. The vessel's work is called hull.previous, and no record says so. Nothing is lost. In the control the save ends.
The audit's seed 550084 with `--editors` showed the same: a version ended as `stale-previous1.previous`, after another site's node had died between its renames.
**Cause.** The site learnt that a file had made way for its next version only when that took the name.
**Fix.** It is told before the first rename, if the program knows the file, and the last one that it made has a temporary name and is not yet in place (`fs/src/editors/successors.rs`). An edit that follows then gets a conflict copy under the old name.
**Test.** `tests/defects/suspected/first-slow-save-breaks-off-and-name-stays-empty.sh` and `tests/defects/saves/broken-save-strands-edit.sh` failed before.
**Cost.** One more round of the site log for such a rename. A true rename by a program that has just made a temporary file can leave a needless copy of a concurrent edit.
A program that renames first, and dies before it has made anything, has made a plain rename.
