# Restoring a backup that was taken just after a save puts a forgotten file in `Recovered/`
Status: open

**How it showed.** In the simulator, while tracing [a `resolve` that did the same](resolve-lingers-into-backup.md). A backup held a rename and a save as a draft.
The file was deleted and forgotten, and the site was restored. The file came back in `Recovered/`. Nothing is lost.
**Cause.** That of [busy-backup-brings-deleted-file-back](busy-backup-brings-deleted-file-back.md): the draft is sealed again. A save on a forgotten file makes it anew,
since nothing is left to tell that this save has been seen before.
**Fix.** None. The checker is as strict as before, so a run with a busy backup and no retention can still meet this and break `ValidTree`.
**Test.** `tests/defects/history/busy-backup-recovers-forgotten-file.sh` is expected to fail. It holds with `CONTROL=1`, which lets the draft be sealed first.
**Cost.** None.
