# A mirror empties a moved folder if anything is left in it at the source
Status: fixed

**Found by** a tester of [the fix for renamed folders](mirror-takes-back-commits-in-renamed-folder.md), which brought it back. 0.3.0 has it too.
**How it showed.** A folder was moved in Hawser, and cleared at the source with `rm -r FOLDER/*`. A `.DS_Store` was left, or a note was put there. The next pass deleted the moved folder's files, and exited with 0.
**Cause.** Only a directory with no name at all counts as emptied. With any other, the source is taken to be working there.
**Fix.** A directory counts as cleared once half of the visible names that the last pass knew have gone, or stand for cleared directories (`import/src/mirror/clearing.rs`). New and hidden names do not count.
Holding back every delete breaks git repositories. Counting files instead of names would take `git gc` in a bare repository for a clearing. Asking that all known names go fails for a note that an earlier pass has seen.
**Test.** `tests/defects/mended/mirror-empties-moved-folder-that-has-a-note.sh`.
**Cost.** If the source deletes half of a moved folder as part of its work, those files stay, and the pass says so. One that clears it in small steps, with passes between, still clears it in the tree.
