# A slow stale editor left no copy if the fleet forgot during its pause
Status: fixed

**How it showed.** In the audit's seed 709, with a retention of 0 s. A version that nobody had read was only in the editor's backup, which the next save deleted.
**Cause.** [The fix for slow editors](slow-stale-editor-leaves-no-copy.md) took the copy from the deleted version, and the fleet had forgotten that.
**Fix.** The call that refills the name also says which inode the process had renamed away (`Basis::renamed`). If another site's version is forgotten, the copy is made from that backup.
This cannot help a program that had deleted the version outright, since the retention has then taken its bytes. Nor is the inode remembered across a restart of the node.
This has since been replaced by [one rule](slow-editor-of-reclaimed-version-leaves-no-copy.md).
**Test.** `tests/defects/audited/slow-editor-outlasts-the-retention.sh` failed before, and passes.
**Review.** The checker then showed the same three times in one seed, with clients that were made slow: a nearly full disk had given up the deleted version's bytes. The backup now serves there too.
That seed then passed, with the disk as low. The case has no script of its own.
**Cost.** The data format and the version of records were raised.
