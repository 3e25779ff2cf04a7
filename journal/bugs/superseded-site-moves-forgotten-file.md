# A superseded disk that moved a forgotten file over another removed both
Status: fixed

**How it showed.** In a review of [old-backup-keeps-forgotten-file-in-vain](old-backup-keeps-forgotten-file-in-vain.md). A user at an old disk ran `mv draft final`, where the fleet had
deleted and forgotten `draft`. The disk said that all was delivered, and the fleet had neither file.
**Cause.** A site saves such a file again when it finds it forgotten. Superseded nodes take nothing in, so they never found that.
**Fix.** Before it takes a batch in, the receiver of a delivery names the versions that the batch would move or keep in vain. The sender saves those again, and delivers them with the rest.
**Test.** `tests/defects/recovery/superseded-site-moves-forgotten-file.sh` failed before, and passes now.
**Cost.** A new command and a new message, so both formats have changed.
**Review.** Run: forgotten files that were moved twice, moved back, moved to another directory, closed to others, or moved and then edited or deleted. All that should arrive did.
The edited one came in `Recovered/`. A crash between the steps was only read.
