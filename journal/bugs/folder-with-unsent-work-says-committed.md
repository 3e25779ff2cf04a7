# A folder with unsent work was called committed
Status: fixed

**How it showed.** At a cut-off vessel, the status of a folder with a new survey began "committed".
**Cause.** The verdict was on the directory's own name.
**Fix.** It covers all that the directory holds. See [Reports say what they do not know](../answers-about-state.md).
**Test.** `tests/defects/pilot/folder-with-unsent-work-says-committed.sh`, which was written to show it at 7106f08.
