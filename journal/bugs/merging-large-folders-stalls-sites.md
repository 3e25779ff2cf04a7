# Merging two large folders stopped all saves
Status: fixed

**How it showed.** Two sites had imported the same 400,000 files. When they met, saves waited for 10 to 19 s at both.
**Cause.** One command compared every name that the folders share, to give new conflict copies a change time.
**Fix.** That is done in slices. See [Merging large folders](../large-merges.md).
**Test.** `tests/defects/load/merging-large-folders-stalls-sites.sh`, which was written to show it at 7106f08.
