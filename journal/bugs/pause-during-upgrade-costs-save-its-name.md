# A pause during an upgrade costs a save its name
Status: fixed

**How it showed.** A tester paused a node of a site that ran both 0ec16ca0 and this release. The job there then finished its rewrite, and the name kept the old bytes.
If that node was the old one, its new files also kept their marked names, so a rename of a temporary file failed. With one release on all nodes, each file gets its name.

**Cause.** Not traced. Each release has its own way to give a name back, and the leader's need not be the writer's.

**Test.** `tests/defects/upgrades/pause-of-old-node-costs-saves-their-names.sh` and `tests/defects/upgrades/pause-of-upgraded-node-costs-save-its-name.sh`.

**Fix.** Below level 5 a silence is handled as in 0ec16ca0: see `tree/src/local/resume.rs`.
