# Going back to a time puts a damaged version in the place of a sound file
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `restore --at` exited 0, and the file could no longer be read.
- **Cause.** As in [the restore of one version](restore-replaces-sound-file-with-damaged-version.md).
- **Fix.** The same. The other files still go back.
- **Test.** `tests/defects/commands/going-back-replaces-sound-file-with-damaged.sh`.
- **Cost.** The same.
