# A restored half of a file passes for whole
Status: fixed

- **Found by** an independent test of what becomes of each save.
- **How it showed.** After `restore --version`, `status` called a whole version unfinished, and an unfinished one whole.
- **Cause.** A restore in place kept the present attributes, and the mark is one of them. A user's restore of a deleted file dropped it.
- **Fix.** The mark goes with the bytes, in every kind of restore.
- **Test.** `tests/defects/ledger/restored-half-passes-for-whole.sh`.
- **Cost.** None.
