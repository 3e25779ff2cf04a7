# A refused save by delete and create put back an older version than the one it had deleted
Status: fixed

**How it showed.** By reading, as what was left of [broken-rewrite-undoes-earlier-save](broken-rewrite-undoes-earlier-save.md). It needs the earlier save to be a draft still, which scripts did not hit.
**Cause.** The new file took its last whole version from the file that had been renamed aside. After a delete there was none, and no way to tell whether the deleted one had been whole.
**Fix.** A file that leaves a name notes its last whole version (`Vacancy::whole`). A delete or a rename first waits for the release of a file that has just been closed, since that is what makes a save whole.
**Test.** `stalls::a_save_by_delete_and_create_that_gets_no_further_leaves_the_last_whole_version` and `stalls::that_is_never_half_of_a_rewrite`, in the simulator.
**Cost.** Deleting or renaming a file within 0.5 s of a close that was not its last waits for the rest of that time. The data format was raised.
