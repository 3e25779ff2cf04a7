# `restore` of a folder leaves out, in silence, a file that was moved in just before its delete
Status: fixed

**Found by** an independent test of the promises.
**How it showed.** A tidying script moves an old drawing into `attic`, and then removes `attic`. That was a mistake. `hawser restore attic` exits 0 and names nothing as left out, but the drawing is not back, and `restore attic/hull.dwg` says that there is no such file. The history has it only under the path that it had before the move. In the control the script pauses for four seconds between the two steps.
**Cause.** A move and a delete in one draft were logged as a delete at the old place.
**Fix.** The entry has the move, and then the delete (`tree/src/local/seal.rs`). A rename to a backup's name or a hidden one is still left out, since programs do that on the way to a delete, and another site's edit would follow it.
**Test.** `tests/defects/ledger/restore-leaves-out-file-just-moved-in.sh`, and `last_saves::a_file_is_deleted_from_where_it_was_last_and_a_restored_site_does_not_undo_that`.
**Cost.** Another site's edit of such a file outlives the delete at the new place, as it does if the two calls are slower.
