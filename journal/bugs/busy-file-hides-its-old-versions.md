# A version cannot be restored after 10,000 later saves
Status: fixed

- **Found by** an independent test of heavy use.
- **How it showed.** `restore --version` denied a version that was two minutes old. For users other than root, so did `restore --at` and `.hawser/past`, by the code.
- **Cause.** `View::versions` dropped all but the newest 10,000, for every caller.
- **Fix.** It yields all of them, one at a time. Only the printed list is cut.
- **Test.** `tests/defects/stress/busy-file-hides-its-old-versions.sh`.
- **Cost.** Each version that is yielded is read twice, so that only ids are held at once.
