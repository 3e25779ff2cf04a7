# A save by delete and create that outlasted a pause of its node ended as a conflict copy
Status: fixed

**How it showed.** In the audit's seed 722. A node was paused for 14 s after a program had made its file anew. The save then returned, and another node read the version before. Nothing is lost.
**Cause.** The site gives the node up, and [brings the deleted version back](crash-after-delete-and-create-leaves-no-file.md). The new file's first save then found its name taken.
So it was for a save that had made a backup, a shell's redirection, and a stale editor's save. A rewrite of which a part was durable took its name back, and left the old version as a copy.
**Fix.** The site notes which version it has put back in place of which open file (`tree/src/local/resume.rs`). That file's next save replaces the version, if it is unchanged, and its own
unfinished copy with it. If another version has the name by then, the save takes the name and keeps that as a copy.
**Test.** `tests/defects/audited/paused-save-by-delete-and-create-loses-its-name.sh` and `paused-rewrites-lose-their-names.sh` failed before, and pass.
**Cost.** Each save reads one more row. The data format was raised.
**Review.** Read, and run with a second pause, and with the old version meanwhile deleted, moved, closed, edited, appended to, edited and changed back, replaced by a directory or by another user's file, or its directory moved.
The save and all other work were kept each time.
A second review. Run in eleven ways with the node cut off instead, one with an edit from another site. No bytes were lost. If a program on another node has written to the old version and still has it open, that gets the name, and the resumed save is the copy.
