# Lines saved to a file that a job holds open never reach the history, so a delete loses them
Status: open

**Found by** an independent test of the promises.
**How it showed.** A survey job runs as `job >track.csv`. Its children write the lines, and each one's close is a save that every node can read. A colleague adds a note with `>>`, and closes. Twenty seconds on, somebody deletes the folder by mistake. `hawser restore` exits 0 and names nothing as left out, but the file is not back, and the history has never heard of it. Such a file is kept out of the history for ten minutes, and one that was there before for as long as the job runs. In the control the job has ended before the delete.
**Cause,** by reading. From reading the code. crates/tree/src/local/sketch.rs. A file that is held open is only a draft, and a draft keeps just its net effect. The delete removes the held content, though it has saves that returned long before, and nothing logs it first.
**Fix.** None has been tried.
**Test.** `tests/defects/ledger/saves-to-open-log-never-reach-history.sh`, which is expected to fail.
