# A save under another spelling undoes another site's move
Status: fixed

**Found by** an independent test of the mount, SQLite and Samba.
**How it showed.** A vessel moved `Bid.txt` while the office ran `sed -i` on `bid.txt`. The vessel's move was skipped, with a record of a move that nobody had made.
**Cause.** The new version takes the name as it was typed, and the log has that as a move.
**Fix.** d2e5c36e gave a file that replaces another the spelling that the name had. It was undone, since the mount cannot tell whether a program means the new spelling: [rsync does, and deleted the file](rsync-deletes-file-whose-case-changed.md). To let the rules overlook a change of spelling would change what a logged move means.
**Test.** `tests/defects/clients/save-under-other-spelling-undoes-move.sh`. It holds since [`Respell`](../whole-renames.md).
