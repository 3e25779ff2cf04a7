# On a full disk, a file whose bytes could not be saved took the name of one that had just been made and deleted
Status: fixed

**Found by** a whole run of the tests.
**How it showed.** As in [the dated name](dated-name-is-replaced-by-unsaved-file.md), but the file that was deleted just before the rename was still a draft. The rename succeeded, and the name had no bytes.
**Cause.** A file that the log never had leaves no vacancy, so its name did not count as just taken.
**Fix.** Such a name is noted for 2 s (`was_just_left_by_new_file`, `tree/src/local/replace.rs`).
**Test.** `tests/defects/clients/unsaved-file-takes-young-files-name.sh`.
**Cost.** One more row is written when a new file is deleted. There are at most 65,536 of them.
