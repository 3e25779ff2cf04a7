# Deleting an unseen save makes a misnamed copy, which its author does not see for a while
Status: fixed

**How it showed.** Seed 1900101722 of the simulator (`OwnSaves`). A program renames another site's `~WRD0.tmp` over a document, and makes a new `~WRD0.tmp`. The other site saves the document again, and the program
deletes that unseen. The save is kept, but as `~WRD0 (conflict from …).tmp`. Its author's site gets the delete, and for a while shows the save under no name.
**Cause.** Two, both from 43eecfc, the fix for [edit-follows-slow-editors-backup](edit-follows-slow-editors-backup.md). Any name that the file had left counted as the document's, if the caller had a file there.
And the copy was an entry of its own, apart from the delete, so a site that had the bytes hid them until it had fetched them again.
**Fix.** A name does not count if somebody else made the last move, or if the file went from a temporary or backup's name to a proper one (`successor_at_former_place`). The delete is then like any other of an
unseen version: the copy is made if the program fills the name. A copy joins the draft that has the delete, and under another name it says who saved it, not who moved it (`add_copy`).
**Test.** `tests/defects/simulated/unseen-delete-misnames-and-hides-copy.sh` failed before, and passes. So do `an_edit_that_is_deleted_with_an_editors_backup_stays_in_sight_of_its_author` and
`an_unseen_edit_is_a_copy_of_no_name_that_its_file_was_not_moved_aside_from`, in the simulator.
**Cost.** The copy leaves its site with the delete, after 2 s. A temporary name with no usual ending cannot be told from a document's, and may still give the copy its name.
**Review.** Only the change was read, and nothing was run. No flaw was found.
