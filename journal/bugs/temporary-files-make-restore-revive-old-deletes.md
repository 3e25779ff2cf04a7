# `restore` of a folder in which temporary files came and went also brings back what was deleted long before
Status: fixed

**Found by** an independent test of the history.
**How it showed.** A withdrawn drawing is deleted. A job of the same user's makes and removes a temporary file every few seconds. Over a minute later the folder is deleted by mistake, and restored. The withdrawn drawing is back. In the control there is no job.
**Cause.** node/src/restore/choice.rs, `Line::before_removal`, takes the files that are only in the history for steps of the removal, and so finds no pause for as long as the job has run.
**Fix.** The pause after a delete lasts until the next delete of something that existed then. That holds also for temporary directories, and for files that lived long enough to be logged.
**Test.** `tests/defects/commands/temporary-files-make-restore-revive-old-deletes.sh`, and a unit test in `choice.rs`.
**Cost.** The temporary files of the last minute still come back, since nothing tells them from brand-new work.
