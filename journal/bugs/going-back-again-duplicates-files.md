# Going back twice makes a needless file
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `mv b a` was undone with `--by`, the same command brought the old `a` back once more.
- **Cause.** Setting a file aside and making another under its name were one draft, which is logged as an editor's save with a backup. So the two files swapped identities.
- **Fix.** What sets things aside is carried out and logged first.
- **Test.** `tests/defects/commands/going-back-again-duplicates-files.sh`.
- **Cost.** One more round for a batch that sets anything aside.
