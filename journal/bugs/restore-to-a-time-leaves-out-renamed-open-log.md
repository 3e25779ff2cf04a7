# `restore --at` leaves out a new file that stayed open while it was renamed and deleted
Status: open

**Found by** an independent test of fixes to the history.
**How it showed.** A job keeps a new log open. It is rotated, and later deleted. The folder is restored to a time before the rotation. In the control it is not rotated.
**Cause.** crates/tree/src/local/last_save.rs, `bury`, dates the file by when it came to its last name.
**Fix.** None has been tried.
**Test.** `tests/defects/history/restore-to-a-time-leaves-out-renamed-open-log.sh`, which is expected to fail.
