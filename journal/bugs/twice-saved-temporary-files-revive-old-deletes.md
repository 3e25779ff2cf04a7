# If a job keeps saving temporary files twice and removing them, `restore` of their folder also brings back older deletes
Status: open

**Found by** an independent test of fixes to the history.
**How it showed.** A withdrawn drawing is deleted. A job of the same user's makes a temporary file, saves it again and removes it, over and over. Over a minute later the folder is deleted by mistake, and restored. The withdrawn drawing is back. In the control there is no job.
**Cause.** node/src/restore/choice.rs, `Line::before_removal`, takes any file with a second version for an old one, and so finds no pause for as long as the job has run.
**Fix.** None has been tried.
**Test.** `tests/defects/history/twice-saved-temporary-files-revive-old-deletes.sh`, which is expected to fail.
