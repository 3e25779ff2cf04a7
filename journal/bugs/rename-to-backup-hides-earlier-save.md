# A file that is saved and then renamed to a backup's name is missing until its bytes arrive
Status: open

**How it showed.** Simulator seeds 7800001923 and 7800003139, `OwnSaves`: two of some 4,000. The site whose save had been overwritten showed neither
version.
**Cause.** Since [slow-program-sends-edit-to-backup](slow-program-sends-edit-to-backup.md), such a rename is sealed as a delete and a new file. The
delete needs no bytes, and the new file has no earlier version to show. That fix stays, since the bug that it ended lost an edit.
**Fix.** Not built. Freezing the deleted file until the backup lands would hold the name against the program's next save, which would then show as a
conflict copy.
**Test.** `tests/defects/history/rename-to-backup-hides-earlier-save.sh` is expected to fail.
**Cost.** None.
