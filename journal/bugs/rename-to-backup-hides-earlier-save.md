# A file that is saved and then renamed to a backup's name is missing until its bytes arrive
Status: fixed

**How it showed.** Simulator seeds 7800001923 and 7800003139, `OwnSaves`: two of some 4,000. The site whose save had been overwritten showed neither
version.
**Cause.** Since [slow-program-sends-edit-to-backup](slow-program-sends-edit-to-backup.md), such a rename is sealed as a delete and a new file. The
delete needs no bytes, and the new file has no earlier version to show. That fix stays, since the bug that it ended lost an edit.
**Fix.** The deleted file stays in sight until the backup lands (`freeze_files_backed_up` in `tree/src/frozen.rs`). It is shown under the backup's name, as after any move, and so
leaves its own to the program's next save. If the backup is in another directory, or its name is taken here (seed 8200004187, `a-file-whose-backup-has-lost-its-name-stays.ron`), it keeps its own name. An edit of it comes back under the real name, like any that had not seen the rename.
A backup that is itself deleted before it lands, by a second such rename, is not followed.
**Test.** `tests/defects/history/rename-to-backup-hides-earlier-save.sh` failed before, and passes now. `saves::a_file_that_has_become_a_backup_*` and `saves::what_is_done_to_a_file_that_stands_in_*` in `crates/sim`.
**Cost.** None.
