# A crash in a save by delete and create leaves no file
Status: fixed

**How it showed.** An independent review, while trying variants of [broken-rewrite-undoes-earlier-save](broken-rewrite-undoes-earlier-save.md). docs/semantics.md says that the last whole version keeps the name.
**Cause.** `leave_unfinished` (`tree/src/local/hold.rs`) drops a new file that was never saved, even if it refills a name, so the delete stands alone.
**Fix.** A file that refills the name of one which was deleted, or renamed to a backup's name, is half of a rewrite from the start (`Fate::SetAside`), so the last whole version comes back.
A rotated log, a database's journal and a temporary file that became a version of another do not. Nor does a file that was deleted within 0.25 s of being first created, which the log never had.
**Test.** `tests/defects/admitted/crash-after-delete-and-create-leaves-no-file.sh` failed before, and passes. `stalls::a_save_by_delete_and_create_that_gets_no_further_leaves_the_last_whole_version`
and `stalls::a_crash_brings_back_no_rotated_log_journal_or_temporary_file` are in the simulator.
**Review.** The fix also undid a delete that had outlived an earlier crash, and a move whose end had since been deleted. Now a file notes as it leaves its name whether it
makes way for a save, and the death of a node ends that (`stalls::nor_a_file_that_was_deleted_under_another_name_or_before_an_earlier_crash`).
**Cost.** The delete had returned, and the crash undoes it: a delete and a create of one name within 2 s are one save, as they already were when a full disk or a stop broke it off. Two tests
demanded the opposite, and were changed. If the node was only paused, its save then [takes the name again](paused-save-by-delete-and-create-loses-its-name.md).
