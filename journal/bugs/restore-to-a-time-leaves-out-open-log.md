# `restore --at` leaves out, in silence, a log that was open then and has been deleted
Status: open

**Found by** an independent test of the history.
**How it showed.** A job runs as `job >track.csv`, and its children save lines. Some time later the folder is deleted. A restore to a time between the two brings the folder back without the file. One that the job had rewritten comes back with the bytes from before the job. In the control the job has ended by that time.
**Cause.** crates/tree/src/local/last_save.rs, `bury`, logs the save as made in the second of its delete, and crates/past goes by that date.
**Fix.** None has been tried.
**Test.** `tests/defects/commands/restore-to-a-time-leaves-out-open-log.sh`, which is expected to fail.
