# Retiring a site deleted a file that it had edited and renamed over another
Status: fixed

**How it showed.** The committed draft was under no name at all afterwards.
**Cause.** The rename was a write to the target and a delete of the source, and only the write was taken back.
**Fix.** Since 11c8d10 such a rename is a move, so the draft goes back to its own earlier version. Two relatives were left: a lost *new* file moved
over a committed one, and a lost edit of a conflict copy moved over its original. [Reinstating](retiring-deletes-committed-file.md) covers both.
**Test.** `tests/defects/fleet/retiring-deletes-renamed-file.sh` holds, as it did before this change. The relatives are
`what_gave_way_to_a_lost_save_comes_back` and `so_does_a_copy_whose_lost_edit_was_put_in_its_originals_place`.
**Cost.** The file that the draft was moved over comes back too, as a conflict copy with a record.
