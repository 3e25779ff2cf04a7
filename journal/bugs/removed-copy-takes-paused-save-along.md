# Deleting a paused writer's copy loses its later save
Status: fixed

**How it showed.** A tester deleted the copies that a paused node's unfinished files had become. The node returned, its job synced and closed with success, and the saves were in no file.
0ec16ca0 loses a rewrite so too. It made no copy of a new or growing file.

**Cause.** The job's handles are those of the copies. `resume` gave up if the copy was gone, and the job went on in an unlinked file.

**Fix.** The return brings the file back from the row of its suspension.

**Test.** `tests/defects/saves/removed-copy-takes-paused-save-along.sh`.

**Fix.** The node's return brings the file back though its copy is gone.
