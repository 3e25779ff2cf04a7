# Replacing a directory leaves copies of only 1,024 unread files
Status: fixed

**Found by** an independent test of the limits.
**How it showed.** A program's document is a directory of 1,200 parts. It has loaded them, and a vessel's versions of all arrive. It saves by deleting the directory and renaming a new one to its place. Only 1,024 of the vessel's parts become copies; the rest are only in `hawser unread`. The control has 1,000 parts.
**Cause.** The move of a directory looks only at its user's latest 1,024 removals, so that one command stays short. Nothing took up the rest.
**Fix.** Every 2 s a node looks for its removals whose directory has been replaced since. To let go of such a removal makes its copy, also when the program has ended.
**Test.** `tests/defects/stress/stale-editor-of-large-directory-leaves-no-copy.sh` failed before.
**Cost.** Copies beyond the first 1,024 show some seconds later. The node walks up from each held version every 2 s.
