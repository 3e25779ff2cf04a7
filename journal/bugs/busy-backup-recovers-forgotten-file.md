# Restoring a backup that was taken just after a save puts a forgotten file in `Recovered/`
Status: fixed

**How it showed.** In the simulator, while tracing [a `resolve` that did the same](resolve-lingers-into-backup.md). A backup held a rename and a save as a draft.
The file was deleted and forgotten, and the site was restored. The file came back in `Recovered/`. Nothing was lost.
**Cause.** That of [busy-backup-brings-deleted-file-back](busy-backup-brings-deleted-file-back.md): the draft was sealed again, and a save on a forgotten file makes it anew.
**Fix.** As there. What tells the site that the draft has been sealed is never forgotten.
**Test.** `tests/defects/history/busy-backup-recovers-forgotten-file.sh` failed before, and passes now.
**Cost.** As there.
