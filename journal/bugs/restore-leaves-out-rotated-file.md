# `restore` of a folder leaves out, in silence, a file that was rotated into it just before its delete
Status: fixed

**Found by** an independent test of the history.
**How it showed.** A script moves one drawing to attic/hull.old, and another to attic/deck, for which it writes a new one. Then it removes the attic by mistake. The restored attic is empty. In the control the script pauses before the removal.
**Cause.** crates/tree/src/local/seal.rs, `moved_before_removal`, passes over a move to a backup's name, even in another directory, and one whose old name has been filled again.
**Fix.** A file that is deleted from a directory where the log would not have it leaves its last save there, as a new file does. The move is still not logged, so no other site's edit follows it.
**Test.** `tests/defects/commands/restore-leaves-out-rotated-file.sh`.
**Cost.** An editor that keeps its passing backup in another directory of the tree logs one more entry for each save.
