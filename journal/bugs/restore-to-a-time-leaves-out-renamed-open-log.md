# `restore --at` leaves out a new file that stayed open while it was renamed and deleted
Status: fixed

**Found by** an independent test of fixes to the history.
**How it showed.** A job keeps a new log open. It is rotated, and later deleted. The folder is restored to a time before the rotation. In the control it is not rotated.
**Cause.** crates/tree/src/local/last_save.rs, `bury`, dates the file by when it came to its last name.
**Fix.** A draft remembers the places that an open new file has left. `Backdate` carries them into the log, and crates/past undoes a move from the one that it had at the time. Dating the file by its birth alone would have brought it back under a later name, or in another folder. The first attempt leaked: a log that had moved into a private folder came back into the open with its later bytes. Those are now for the owner alone.
**Cost.** Added fields, at level 4. After 16 renames of one open file, it comes back under the sixteenth name. A new file that is synced or finally closed before its delete is still dated by that, as `log` shows, and `.hawser/past` still shows the last name only.
**Test.** `tests/defects/history/restore-to-a-time-leaves-out-renamed-open-log.sh`, and `renamed-open-log-comes-back-where-it-was.sh` beside it.
