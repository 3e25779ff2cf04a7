# A backup is silent on damaged history after a second restart
Status: fixed

**Found by** an independent test of the operator's tools.
**Promise.** backups.md: "an old version that is damaged there, is named and left out, and the command exits with 1". P30.
**How it showed.** A sector of a deleted survey goes bad while the node is cleanly stopped. After a second restart `backup create` exits 0 without it, and says nothing. The operator may then remove the older backups. The control restarts once, and the survey is named.
**Cause.** even after a clean stop, crates/content/src/recover.rs leaves a list beyond the index's checkpoint out if a chunk of it is bad. It notes that only in memory, in `orphans`. After the next start `was_found_broken` is false, so the version passes for one that the site never had.
**Fix.** See [the proof of bytes](../proof.md).
**Test.** `tests/defects/operator/backup-forgets-damaged-history-after-restart.sh`.
