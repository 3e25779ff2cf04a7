# `restore --at` leaves out, in silence, a log that was open then and has been deleted
Status: fixed

**Found by** an independent test of the history.
**How it showed.** A job runs as `job >track.csv`, and its children save lines. Some time later the folder is deleted. A restore to a time between the two brings the folder back without the file. One that the job had rewritten comes back with the bytes from before the job. In the control the job has ended by that time.
**Cause.** crates/tree/src/local/last_save.rs, `bury`, logs the save as made in the second of its delete, and crates/past goes by that date.
**Fix.** The entry says when the file came to its place and when it was last saved. A restore to a later time does not undo its making, nor bring back the version that it had replaced. If it was saved again after that time, it comes back with its last bytes and is named.
**Test.** `tests/defects/commands/restore-to-a-time-leaves-out-open-log.sh`, and `restore-to-a-time-misdates-open-files.sh`.
**Cost.** A new operation, `Backdate`.
