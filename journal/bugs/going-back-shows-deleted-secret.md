# Going back shows a deleted secret in a folder that stays open
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** A colleague's `restore --at` could not close the folder again, and brought a deleted file back readable by all.
- **Cause.** The file's mode was planned as if the step that closes the folder had been taken.
- **Fix.** Each step says which barriers it relies on, and those are checked against the tree as it is. Where one is lacking, old bytes come back for their owner alone, and a step that would open or move in a present file is left out.
- **Test.** `tests/defects/commands/going-back-shows-deleted-secret.sh`.
- **Cost.** None.
