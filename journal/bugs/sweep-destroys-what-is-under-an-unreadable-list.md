# A sweep deleted the chunks under a list that it could not read
Status: fixed

**How it showed.** One bit of a file's top list was wrong for some seconds. The node dropped all 20 MB under it.

**Cause.** `mark_children` marked nothing for a list that was damaged or missing, and the sweep went on to the next level.

**Fix.** The sweep ends there with an error, and the list counts as damage, which raises the alarm and is repaired. A disk that is only tight gives up
no history while sweeps fail. A blob that was misread once is read again before it is asked for, so a passing fault needs no restart.

**Test.** `tests/defects/bytes/sweep-destroys-what-is-under-an-unreadable-list.sh` failed before, and passes now. Also
`nothing_goes_from_under_a_list_that_cannot_be_read`.

**Cost.** While a list that the tree needs has no good copy anywhere, that node frees no chunks. Deleting the file that the alarm names ends that,
once its history has gone.

**Review.** An independent review read `reclaim.rs` and ran one variant, with the bad bit in the record header of a lowest list, for 11 s. The file stayed whole.
