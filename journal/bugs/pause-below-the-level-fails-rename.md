# Below level 5, a pause makes the rename of an open file fail
Status: fixed

**How it showed.** A tester paused a node of an upgraded site at level 4. After its return, a job there got `ENOENT` when it renamed its open temporary file. With 0ec16ca0 the rename succeeds.

**Cause.** A silence gives a new file its marked name at any level, but the node's return undoes that only from level 5 on.

**Test.** `tests/defects/upgrades/pause-below-the-level-fails-rename.sh`.

**Fix.** Below level 5 a silence is handled as in 0ec16ca0: see `tree/src/local/resume.rs`.
