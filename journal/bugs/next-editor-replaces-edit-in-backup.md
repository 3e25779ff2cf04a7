# Another site's edit follows a slow editor's backup, and the next editor replaces it there
Status: fixed

**How it showed.** In the audit's seed 950, which tried the fix for [edit-follows-slow-editors-backup](edit-follows-slow-editors-backup.md). One version was in no file at the end, where three to nine had been before.
Seeds 1010, 1013 and 1101 had relatives: edits that stayed under the backup's name, and a vessel's second edit in a row, which was deleted with a backup in another directory.
**Cause.** The slow rename is sealed as a move, and a concurrent edit follows it with no record. Only the process that made the backup was known not to have seen that edit.
The next one to touch the backup may be any process, at any site, the edit's own too.
**Fix.** The log now says which versions have followed a move that their authors had not heard of (`Branch::trail`). A save by somebody who has heard says so (`Action::SavedAt`).
Such a version gets a conflict copy where it was saved (`tree/src/local/astray.rs`): at once if a program that had read the file there has put a new one in its place, and otherwise when
it is replaced or deleted unread and that name has another file, or gets one within ten minutes. No name or pause decides it. It also stays where it went, in case the move was a renumbering.
**Test.** `tests/defects/audited/next-editor-replaces-edit-in-backup.sh` and `edit-strays-into-backup.sh` failed before, and pass. The simulator plays the new operations' rules, but never makes these copies.
**Two gaps, mended.** A review found that `rsync` passed for having read the edit, since it opens a file before it replaces it, and that nothing was kept if the backup was deleted while the drawing's name had been empty for seconds.
Only a read now counts, and the edit is held in any case. Both are in the second script.
**Cost.** After a renumbering that met an edit, replacing or deleting the edited drawing unread leaves a copy under its old number, once. An `rm -r` that meets such a drawing and goes on for over a minute can find its directory not empty.
Deleting such an edit unread frees its bytes up to ten minutes later. A moved file's row has one more place, and its next save one more operation. The data format and the version of records were raised.
**Review.** Run on two sites, one of two nodes: seven slow savers against five kinds of edit (`sed -i` and `vim` among them), and then sixteen ways to destroy the backup, from any node. 11 of 151 cases lost the edit, by the two gaps above.
After they were mended none of 139 did. No case without concurrency made a copy, and `rm -r` of the whole folder left nothing. Copies of private edits stayed closed, and a lock, a link, a database and `git reset` each left the copy.
The edit is only in the history if a directory has taken its old name, or once `logrotate` has aged it out. Crashes of nodes were not run.
**Review in the simulator.** A private build made these copies whenever time passed: 66 times in 2,933 seeds, and no promise was broken. Reading found [one fault](strayed-copy-takes-over-a-draft.md), which is fixed. No real fleet was run for this.
