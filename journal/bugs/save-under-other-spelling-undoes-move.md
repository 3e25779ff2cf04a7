# A save under another spelling undoes another site's move
Status: fixed

**Found by** an independent test of the mount, SQLite and Samba.
**How it showed.** A vessel moved `Bid.txt` while the office ran `sed -i` on `bid.txt`. The vessel's move was skipped, with a record of a move that nobody had made.
**Cause.** The new version took the name as it was typed, and the log has that as a move.
**Fix.** The mount gives a file that replaces another the spelling that the name had (`crates/fs/src/names/kept_spelling.rs`). So it does if the same thread has just made the old one a backup,
or has removed it by the very spelling that it now uses. To let the rules overlook a change of spelling would have changed what a logged move means.
**Test.** `tests/defects/clients/save-under-other-spelling-undoes-move.sh`, and `save-by-replacement-keeps-the-spelling.sh` for other ways to save.
**Cost.** `mv new bid.txt` over `Bid.txt` no longer changes the spelling. If one process removes the file and another makes it anew in another spelling, that is still a rename.
