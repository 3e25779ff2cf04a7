# An editor that first copies the file to a backup outside the tree, as LibreOffice does, saves over another site's version with no copy
Status: fixed

**Found by** an independent test of a suspicion.
**How it showed.** An editor loads a file, and the vessel's version arrives. The editor saves as vim does with `backupdir=~/.vim/backup`: it copies the file to a backup outside the tree, overwrites it, and deletes the backup. The vessel's version is in no file, and neither `conflicts` nor `unread` lists it. The same happens with a backup in the tree that is opened after the read. Only the history has it. In the control the editor makes no backup.
**Cause.** A read was judged when it was made, and doubted only if the process had already opened another file of the mount for writing.
**Fix.** When a process that knew an earlier version reads another site's, that is reviewed before it replaces or removes the file (`fs/src/editors/rereadings.rs`).
If it has saved the same bytes in the tree, or had a new, empty file open elsewhere and has since written as many, it is still a stale editor, and leaves a copy. If it has only written as many bytes somewhere, it leaves a record.
LibreOffice also *loads* by copying, to a file that it then keeps open for reading and writing. Such a file is no backup. With LibreOffice 7.4 a stale save leaves a copy, and one after opening the document again only a record.
**Test.** `tests/defects/suspected/backup-outside-tree-passes-for-reading.sh` and `tests/defects/saves/backup-or-glance-leaves-no-copy.sh` failed before.
**Cost.** Two looks at `/proc` for each such reading. A long-lived program that reads a new version once, both to edit it and to back it up, leaves a needless copy; so does one that filters it through a file outside the tree.
One that reloads and then writes much to a terminal or a socket leaves a needless record. A stale editor that reads the whole version and does nothing with it still looks like one that reloads.
