# A rename to `.old` leaves a file in the open that its owner has moved to a closed folder
Status: fixed

**Found by** a tester.
**How it showed.** The owner moved a file into her closed folder, and a vessel that was cut off renamed it to `salaries.old`. It ended in both places, and everybody read the second.
With any other new name the second move is skipped.
**Cause.** A rename to a backup's name is logged as a delete and a new file. The other site's move undoes the delete, and nothing takes the new file back.
`BackedUp` closes a backup when its original's rights change, and not when its place does.
**Fix.** The primary also leaves the backup to its owner if the original has been moved behind a barrier that the backup is not behind.
**Cost.** The file still ends in both places, and the backup is open until the primary has both changes.
**Test.** `tests/defects/voyages/rename-to-old-leaves-moved-file-in-the-open.sh`. Release 0.3.0 fails it too.
