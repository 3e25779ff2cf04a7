# A locked file that another site has saved keeps its old rights until the lock ends
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** A program at Bergen has a shared lock on a file. The vessel saves it, and later closes it with `chmod 600`. Anybody at Bergen can still open and read it for as long as the lock lasts.
**Cause.** The `chmod` is for the new version, and the lock keeps the old one shown. The same went for a file that was frozen for a rename, or held by a draft.
**Fix.** `open` also asks the rights that the log has for such a file: those of its version, of the newest on its branch, and of directories that it has been moved beneath
(crates/tree/src/shown/rights_ahead.rs). To put them on the frozen face was rejected: a save on top of it forks with the old version's rights, so its user would see 0600 and get 0644.
**Test.** `tests/defects/fleet/lock-keeps-closed-file-open.sh` and `lock-puts-off-no-closing.sh`.
**Cost.** One more look at the file's record at each `open`. `stat` shows the old rights until the lock ends. Meanwhile an NFS server is refused the file for all its users.
