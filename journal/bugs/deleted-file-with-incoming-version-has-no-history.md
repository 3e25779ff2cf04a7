# A deleted file has no history while a newer version is on its way
Status: fixed

- **Found by** an independent test of what becomes of each save.
- **How it showed.** A folder's restore exited 0 without the file, and its name was unknown to `history`.
- **Cause.** The delete had lost to an edit whose bytes had not come, so the file was neither shown nor among the deleted.
- **Fix.** Every branch that a delete has named is indexed. `View::restorable` gives it as its deleter saw it for as long as nothing of it is shown.
- **Test.** `tests/defects/ledger/deleted-file-with-incoming-version-has-no-history.sh`.
- **Cost.** One more row for each edit that beats a delete. A file that was in this state before the upgrade has no such row.
