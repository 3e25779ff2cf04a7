# A save that broke off just after another took another site's edit to the backup's name
Status: fixed

**How it showed.** Short seed 1 broke `NoLostSave` once, at 514569a2. An editor saved, renamed the drawing to `plan.dwg~` 50 ms later, and could not make the new file on a full disk. Another site's concurrent edit ended as `plan.dwg~`.
**Cause.** A rename to a backup's name that is never followed up is sealed as a delete and a new file, so that edits stay behind. But that was done only for a file that had not been saved in the same draft (`make_backups` in `tree/src/local/stall.rs`).
**Fix.** It is done too for a file that was saved before the rename, and is closed. A first try also took in files that were saved *after* it, under the backup's name.
Simulator seed 106 showed that other sites then lose sight of such a file until its bytes land, and it is no backup anyway.
**Test.** `tests/defects/saves/broken-save-after-another-takes-edit-along.sh` failed 3 of 3 times before, and passes now.
**Cost.** The first of those two saves is then in the history of the backup, and not of the drawing. By reading, other sites show neither file until the backup's bytes have come.
**Review.** Read, and run once on two sites: five ways of making the first save (emptying, appending, patching, a rename, delete and create), two names of backups, and a backup that stays, is deleted, or is followed by a new drawing 4 s later.
In all 30 cases the vessel's edit kept the drawing's name or was a copy of it, and the office's save was where it had put it. Ten cases with no concurrent edit made no copy. Crashes, a full disk and slow bytes were not run.
