# A short cut made a backup leave out history in silence
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** The node that makes the backup is full, so it borrows an old version from its neighbours. It is cut off for a moment. `backup create` leaves that version out and exits 0, and so does the next, with all nodes connected. A site that is rebuilt from it cannot restore the drawing. The control leaves out the cut. strace only holds the command for a while after it has begun.
**Cause.** crates/node/src/control/backup.rs, `blobs_for_backup`: `Site::borrow` gives up after 1 s, and silence passes for "has never had, or has given up". crates/backup/src/create/copier.rs then counts nothing as lacking. So it does for an old version whose pack was lost along with the index.
**Fix.** What the node lacks counts as absent only when all nodes that are up, and a majority, have said so. After a minute without that, the backup fails.
**Test.** `tests/defects/operator/backup-drops-history-in-a-short-cut.sh`.
**Cost.** One more round of questions for absent old versions.
