# A file was out of sight when a later version became a backup, and was also saved over
Status: fixed

**How it showed.** Seed 2000008844 of the simulator (`OwnSaves`). One site renames a version to a backup's name while another saves on top of it. A third, which has the bytes of neither, showed no file. Nothing was lost.
**Cause.** A file stood in for an incoming backup only if the newest version of a branch had been deleted.
**Fix.** It does so for whichever version was deleted (`deleted_after`, `tree/src/frozen.rs`).
**Test.** `a-backup-is-made-of-a-version-that-another-site-has-saved-over.ron` failed before, and passes.
**Cost.** The other site's save shows there only once the backup has landed too. To find the deleted version, the file's history is read.
**Review.** Only the change was read, and nothing was run. No flaw was found.
