# A file that was open for writing had no history
Status: fixed

**How it showed.** Found by a tester of the operator's tools. While a database or a log was in use, `hawser history` listed no version, and `--cat` found none.
**Cause.** The history began at the version that was shown, which was a draft and so not in the log.
**Fix.** It begins at the version that the draft was made from, for whoever may read the draft (`node/src/history.rs`).
**Test.** `tests/defects/history/open-file-has-no-history.sh` showed it before, and holds now.
**Cost.** None. The draft itself is not listed.
**Review.** By a tester, of the fix as it then was: Listed the history of a live WAL database, and of an open, synced file from a second node and after a rename, with --cat. All was right.
