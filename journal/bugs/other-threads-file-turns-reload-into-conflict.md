# Another thread's new file turns an editor's reload into a conflict
Status: fixed

**Found by** a whole run of the tests, in which `editors::an_editor_that_reloads_makes_no_conflict` failed. Its message was lost, so this cause is inferred.
**How it showed.** An editor reloads the vessel's version while another of its threads is about to write a new file outside the tree. Its save leaves a conflict copy.
**Cause.** The new file passed for a backup of what was read, since the whole process's writes were counted (crates/fs/src/editors/rereadings.rs).
**Fix.** It was a regression. A copy is left only if the thread that opened the document has written that much itself.
**Test.** `tests/defects/saves/other-threads-file-turns-reload-into-conflict.sh`.
**Cost.** A backup that another thread writes leaves only a record.
