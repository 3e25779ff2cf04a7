# A mirror empties a moved folder if anything is left in it at the source
Status: open

**Found by** a tester of [the fix for renamed folders](mirror-takes-back-commits-in-renamed-folder.md), which brought it back. 0.3.0 has it too.
**How it showed.** A folder was moved in Hawser, and cleared at the source with `rm -r FOLDER/*`. A `.DS_Store` was left, or a note was put there. The next pass deleted the moved folder's files, and exited with 0.
**Cause.** Only a directory with no name at all counts as emptied. With any other, the source is taken to be working there.
**Test.** `tests/defects/mended/mirror-empties-moved-folder-that-has-a-note.sh`.
