# Loading a file after an unchanged save left a needless copy
Status: fixed

**Found by** a tester of [the fix for flushed headers](flushed-header-lets-stale-editor-lose-unseen-version.md), which caused it.
**How it showed.** An editor rewrote the signature as it was, synced, read all of the file and saved. The version that it had read became a conflict copy.
**Cause.** The handle got its old basis back, but its count of what it had read had ended with the first save.
**Fix.** That count begins again too.
**Test.** `tests/defects/offices/load-after-unchanged-save-leaves-copy.sh`.
**Cost.** None.
