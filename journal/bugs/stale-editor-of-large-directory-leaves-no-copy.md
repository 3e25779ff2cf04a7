# Replacing a directory leaves copies of only 1,024 unread files
Status: open

**Found by** an independent test of the limits.
**How it showed.** A program's document is a directory of 1,200 parts. It has loaded them, and a vessel's versions of all arrive. It saves by deleting the directory and renaming a new one to its place. Only 1,024 of the vessel's parts become copies; the rest are only in `hawser unread`. The control has 1,000 parts.
**Cause,** by reading. tree/src/local/packages.rs, copy_unseen_elsewhere, looks only at the user's latest MAX_PARTS removals.
**Fix.** None has been tried.
**Test.** `tests/defects/stress/stale-editor-of-large-directory-leaves-no-copy.sh`, which is expected to fail.
