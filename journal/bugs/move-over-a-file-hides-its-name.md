# After `mv new old`, a site that lacked the new bytes showed neither
Status: fixed

**How it showed.** A vessel had no `hull.dwg` for as long as the revision that was moved over it was on its way.
**Cause.** The move deletes what it replaces, and a delete needs no bytes.
**Fix.** The deleted file is frozen until the newcomer lands, as a database's companions are (`freeze_files_moved_over` in `tree/src/frozen.rs`).
**Test.** `tests/defects/admitted/move-over-a-file-hides-its-name.sh` failed before and passes now. Also
`a_name_shows_what_it_did_until_the_file_that_was_moved_over_it_has_landed`.
**Cost.** `hawser wait --site` also waits for such a newcomer, whichever site saved it.

**Review.** An independent review followed the move with a delete, a move away, `rm -r` and an opened folder, and with an edit, a delete and
a move aboard. Nothing was lost, and the sites agreed. It found that the name is still missing for a while after two moves over it in a row.
Since that review the name also stays through a second move (`so_it_does_if_a_second_file_is_moved_over_the_first`).
