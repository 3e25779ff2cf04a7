# A job with a lock file leaves a conflict copy of a version that it has read
Status: fixed

**Found by** an independent test of the fixes to saves.
**How it showed.** A job held an empty lock file outside the tree, reloaded a counter, printed a line and saved. That left a copy. It was a regression from 4d3f88d9.
**Cause.** Any new, empty file that was open for writing passed for a backup, and any output for its bytes.
**Fix.** A file that is still open, and smaller than the version, is no proof of a backup.
**Test.** `tests/defects/saves/lock-file-turns-reload-into-conflict.sh`.
**Cost.** Such a job still leaves a record, and a copy if it closes the lock file between reading and saving.
