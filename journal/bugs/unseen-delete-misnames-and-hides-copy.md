# Deleting an unseen save makes a misnamed copy, which its author does not see for a while
Status: open

**How it showed.** Seed 1900101722 of the simulator (`OwnSaves`). A program renames another site's `~WRD0.tmp` over a document, and makes a new `~WRD0.tmp`. The other site saves the document again, and the program
deletes that unseen. The save is kept, but as `~WRD0 (conflict from …).tmp`. Its author's site gets the delete, and for a while shows the save under no name.
**Cause.** A regression: the history passes at 6cb753f, and fails at 55f24b5. Probably from 43eecfc, the fix for [edit-follows-slow-editors-backup](edit-follows-slow-editors-backup.md), which makes such a version
a copy under a name that the file had before. That is by reading: the commits between were not bisected.
**Fix.** None has been tried. 43eecfc is kept, because the old bug was worse: it lost an edit from the tree, and here the edit is in a copy.
**Test.** `tests/defects/simulated/unseen-delete-misnames-and-hides-copy.sh`, which is expected to fail.
**Cost.** None.
