# A restore leaves out colleagues' files in silence
Status: fixed

- **Found by** an independent test of a firm's access rights.
- **How it showed.** After a folder was moved within a project with a default access list, its restore exited 0 without a colleague's file.
- **Cause.** A folder with a list is a barrier of its own for each owner, so the move seemed to have opened something up. What was withheld for that was not counted.
- **Fix.** Work no longer relies on a folder whose list admits all who can reach it (`Barrier::idle_along`). Whatever is still withheld is reported under its directory, and the restore exits with 1.
- **Test.** `tests/defects/firm/restore-silently-leaves-out-colleagues-files.sh`.
- **Cost.** No change of format. What was deleted before the upgrade, or before a list was changed, is still withheld from all but its saver and root, and now reported.
