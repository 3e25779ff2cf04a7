# Lines saved to a file that a job holds open never reach the history, so a delete loses them
Status: fixed

**Found by** an independent test of the promises.
**How it showed.** A survey job runs as `job >track.csv`. Its children write the lines, and each one's close is a save that every node can read. A colleague adds a note with `>>`, and closes. Twenty seconds on, somebody deletes the folder by mistake. `hawser restore` exits 0 and names nothing as left out, but the file is not back, and the history has never heard of it. Such a file is kept out of the history for ten minutes, and one that was there before for as long as the job runs. In the control the job has ended before the delete.
**Cause.** A file that is held open is only a draft, and a draft kept just its net effect.
**Fix.** A call that deletes, replaces or empties a file whose last save the log lacks puts that save into the history (`tree/src/local/last_save.rs`). It is logged as a file of its own, which the same entry removes.
As a version of the old file it would have been shown, half-written, if another site had moved that file meanwhile. The simulator found that a missing version could reinstate such a file, so they are listed apart from other deleted ones.
**Test.** `tests/defects/ledger/saves-to-open-log-never-reach-history.sh`, and `last_saves::` in the simulator.
**Cost.** A new operation, `SavedBy`, names the saver where another user deletes. One more field in a draft. Those bytes stay on their site's disks for the retention, and cross no link unasked.
