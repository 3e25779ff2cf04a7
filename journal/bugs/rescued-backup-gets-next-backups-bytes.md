# A backup that is renamed to keep it gets the bytes of another site's next backup
Status: fixed

**Found by** an independent test of the core, with random histories at three sites.
**How it showed.** A vessel renames `hull.bak` to `hull-rev-a.dwg`. Meanwhile the office saves `hull.dwg` as AutoCAD does. Afterwards `hull-rev-a.dwg` holds revision B, no file holds revision A, and `hawser conflicts` lists nothing. That breaks P31 and P70: a deleted or replaced file stays, with a record, if another site has moved it. In the control the backup is only deleted, and it does stay.
**Cause.** By reading. `leave_backup` (crates/tree/src/local/replace.rs) puts the deleted backup back and logs the new one as its next version. An edit follows a move without a conflict.
**Fix.** None has been tried. Always take the `self.add` branch, so that the log has a delete and a new file. That may cost the backup's history, and more copies of backups. Or fork such a version at its own name when it meets a move that it has not seen.
**Test.** `tests/defects/core/rescued-backup-gets-next-backups-bytes.sh`. It holds since [renames are kept whole](../whole-renames.md).
