# Emptying a file passed for its owner's save
Status: fixed

**How it showed.** Carol emptied Alice's file. The history named Alice, and a full disk then gave up the version before as Alice's own.
**Cause.** The call that ends or continues a held save was made as the file's owner.
**Fix.** It is made as the saver. See [History is not free space](../history-guarantee.md).
**Test.** `tests/defects/history/emptying-passes-for-the-owners-save.sh`
