# Saves to a file that had become a conflict copy went nowhere
Status: fixed

**How it showed.** A stale editor renamed its file over one that a colleague had open, which became a conflict copy. The colleague's `write`, `fsync` and `close` succeeded and saved nothing.
**Cause.** The file was marked as unlinked before the call had decided to keep it.
**Fix.** A call marks only the numbers that it no longer shows at its end. If the editor first deletes the file or moves it aside, the copy has a new number,
and the site notes that the old one lives on in it (`View::kept_as`).
**Test.** `tests/defects/saves/saves-to-displaced-file-vanish.sh`, which failed before and passes now;
`saves::a_handle_goes_on_saving_when_a_stale_editor_has_made_its_file_a_conflict_copy` in `crates/sim`, for six ways of saving.
**Cost.** None known.
**Review of the tests.** An independent review found the change to the simulator's check as strict: only a save to a file that was kept as a copy may now succeed.
**Review.** An independent review tried a delete and a new file under a colleague's handle, which held. It found [exchange-hides-unseen-version](exchange-hides-unseen-version.md).
