# LibreOffice's second try at a save replaced another site's version with no copy
Status: fixed

**Found by** an independent test with real programs.
**How it showed.** An .odt was open when the vessel's version arrived. The first save failed, and the second left only a record.
**Cause.** The first save copies the new version to a backup, and the second may run in another thread. A backup counts only if the reading thread has written enough outside the mount.
That was worked out at the save, by taking all that the *process* had written to the mount off what the *thread* had written. A thread that had ended had no count at all.
And a working file that got the deleted backup's inode number made that pass for a file that is being worked on.
**Fix.** The thread's count is also taken when it closes what it has read (`fs/src/editors/rereadings.rs`). A file outside the tree is known by its time of birth too.
**Test.** The script of this name replays LibreOffice's calls, in those three ways.
**Cost.** One more look at `/proc`, at the close of such a reading, if the process had a new, empty file open.
