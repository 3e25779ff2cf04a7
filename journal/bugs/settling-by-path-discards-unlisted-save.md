# Settling a conflict discarded a save that had never been shown
Status: fixed

**Found by** an independent test of the console in a browser (C1).

**How it showed.** New work was saved into one side while the conflict was on the screen. Settling it discarded that work.

**Cause.** Each refresh gave the same buttons the new id. `hawser resolve PATH` compared nothing.

**Fix.** The page remembers the ids that it has shown for each path, and offers nothing for another until the user says that they have looked. "Select all" leaves those out.
The node remembers what it last listed for each user, and holds a path to that. Refusing every side that was saved since the conflict began would also refuse users who have looked.

**Test.** `tests/defects/console/settling-by-path-discards-unlisted-save.sh`. The scene `changed` of `tools/e2e/tests/browser.py`.

**Cost.** A script that lists, saves a side and then settles by path must list again. The listing is in one node's memory: on another node, or after a restart, only `--id` compares.
