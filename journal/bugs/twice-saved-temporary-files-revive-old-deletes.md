# If a job keeps saving temporary files twice and removing them, `restore` of their folder also brings back older deletes
Status: fixed

**Found by** an independent test of fixes to the history.
**How it showed.** A withdrawn drawing is deleted. A job of the same user's makes a temporary file, saves it again and removes it, over and over. Over a minute later the folder is deleted by mistake, and restored. The withdrawn drawing is back. In the control there is no job.
**Cause.** node/src/restore/choice.rs, `Line::before_removal`, takes any file with a second version for an old one, and so finds no pause for as long as the job has run. Besides, a delete waits two seconds before it is logged, so in the log each temporary file came before the last one went.
**Fix.** A file is as old as its first version. It also counts as made after a delete if the same site dates it in that second or the next two, and later than the deleted file. So a clock that was set back, or a tree that is made and deleted within one second, cuts no removal short.
**Cost.** A file that was made just before a delete, in the same second, passes for one that came after it. `--since` still reaches whatever that leaves out.
**Test.** `tests/defects/history/twice-saved-temporary-files-revive-old-deletes.sh`, and a unit test in `choice.rs`.
