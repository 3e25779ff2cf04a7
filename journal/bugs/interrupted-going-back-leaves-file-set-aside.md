# An interrupted going back leaves a file set aside for good
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** Run again with `--by`, the restore exited 0 and left a file as `10 (set aside 698)`.
- **Cause.** The restore's own move counted as another user's change, which stays.
- **Fix.** A move to such a name is half a step, and is undone whoever made it.
- **Test.** `tests/defects/commands/interrupted-going-back-leaves-file-set-aside.sh`.
- **Cost.** None.
