# A save that broke off just after another took another site's edit to the backup's name
Status: fixed

**How it showed.** Short seed 1 broke `NoLostSave` once, at 514569a2. An editor saved, renamed the drawing to `plan.dwg~` 50 ms later, and could not make the new file on a full disk. Another site's concurrent edit ended as `plan.dwg~`.
**Cause.** A rename to a backup's name that is never followed up is sealed as a delete and a new file, so that edits stay behind. But that was done only for a file that had not been saved in the same draft (`make_backups` in `tree/src/local/stall.rs`).
**Fix.** Such a rename first seals the save before it, if that only lingers and hides nothing from another site (`seal_lingering_save` in `tree/src/local/draft.rs`). That is what a tick would have done within 250 ms.
Two other ways failed in the simulator. To make a backup of the saved file as it is sealed hid the file from other sites until its bytes landed, and was undone. To seal in every case let a version through between a program's look and its rename.
**What is left.** By reading, the old course is still taken if the file is open, if its draft waits for another name to be refilled, or if another site's version already waits behind it. The edit is then kept, but under the backup's name.
**Test.** `tests/defects/saves/broken-save-after-another-takes-edit-along.sh` failed 3 of 3 times before, and passes now.
**Cost.** Two saves in quick succession are more often two entries.
**Review.** Both fixes were read, and each was run once on two sites, with the same outcomes: five ways of making the first save (emptying, appending, patching, a rename, delete and create), two names of backups, and a backup that stays, is deleted, or is followed by a new drawing 4 s later.
In all 30 cases the vessel's edit kept the drawing's name or was a copy of it, and the office's save was where it had put it. Ten cases with no concurrent edit made no copy. Crashes, a full disk and slow bytes were not run.
