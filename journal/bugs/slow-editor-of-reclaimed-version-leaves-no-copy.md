# A slow stale editor left no copy of a version whose bytes were reclaimed during its pause
Status: fixed

**How it showed.** It is what is left of [slow-editor-outlasts-the-retention](slow-editor-outlasts-the-retention.md). An editor deleted a version that it had not seen, and made the file anew
after the fleet had forgotten that. [A disk that fills](slow-editor-on-full-disk-leaves-no-copy.md) during the pause does the same. By reading, so does a restart of the node for an editor that keeps a backup.
**Cause.** Until the name was filled again, the first step was a plain delete or move. The site then looked for what had been there: in the history, or in a backup with a known name.
**Fix.** One rule replaces that search (`tree/src/local/unseen.rs`). A delete or a rename says which version its process last read under the name (`Remover`). If it takes away one that
the process has not seen, the site records that version in the same command, apart from its object, and keeps its bytes like those of a shown file. When that user next fills a name from the same
basis, by a create, a rename, an exchange or a write, the version becomes a conflict copy there. It is closed to all but its owner if it was behind a barrier that the new place lacks.
No copy is made if the version is back or is a copy already. Nor if it was only moved, or is an old backup, and the file that takes its place is not that user's own save: that is renumbering.
The node lets go within 2 s of the process's end (`fs/src/removals.rs`). Behind Samba, or if the node has left the site, no end can be seen, and the site lets go after a day.
Making the copy at once was rejected: `rm` in a file manager would leave a file behind, and its directory could not be removed.
**Test.** `tests/defects/audited/slow-editor-of-reclaimed-version-leaves-no-copy.sh` and `tests/defects/saves/slow-editors-leave-no-copy-after-restart.sh` failed before, and pass.
`unseen-version-keeps-its-room.sh` shows that the room comes back.
**Cost.** Deleting a version that one has not seen frees no room until the program ends, or for a day through Samba. A program that moves such a version aside on purpose, and starts
another file, leaves an extra copy however late it does so. A save through Samba that pauses for over a day between its steps counts as a delete. The data format and the version of records were raised.
**Review.** Read, and run in 15 ways with 9 s between the steps: another user filling the name first, two moves and a delete, the directory removed, moved or swapped, other threads, a temporary file from elsewhere or
from a child, `mknod`, a link or a directory under the name first, a save that was undone and tried again, and a symbolic link in the path. Each kept the unseen version exactly once. The retention was not ended, nor the disk filled.
The copy showed an owner bytes that were withheld from him: [unseen-version-comes-back-to-its-owner](unseen-version-comes-back-to-its-owner.md).
A second review. Run in 15 ways with files of 300 KB, the retention ended, and two nodes of three restarted during the pause. The version was kept in all but the two in which [a child removes the file](editor-that-runs-rm-leaves-no-copy.md).
