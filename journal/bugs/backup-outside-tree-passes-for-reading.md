# An editor that first copies the file to a backup outside the tree, as LibreOffice does, saves over another site's version with no copy
Status: open

**Found by** an independent test of a suspicion.
**How it showed.** An editor loads a file, and the vessel's version arrives. The editor saves as vim does with `backupdir=~/.vim/backup`: it copies the file to a backup outside the tree, overwrites it, and deletes the backup. The vessel's version is in no file, and neither `conflicts` nor `unread` lists it. The same happens with a backup in the tree that is opened after the read. Only the history has it. In the control the editor makes no backup.
**Cause,** by reading. a read is doubted only if the process opened another file of the mount for writing before it (journal/bugs/copying-to-a-backup-passes-for-reading.md). Not traced in the code.
**Fix.** None has been tried.
**Test.** `tests/defects/suspected/backup-outside-tree-passes-for-reading.sh`, which is expected to fail.
