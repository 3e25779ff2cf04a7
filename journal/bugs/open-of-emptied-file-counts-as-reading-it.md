# Opening a file that was being emptied counted as reading it
Status: fixed

**Found by** a tester.
**How it showed.** An editor opened its output with `O_TRUNC`. A library looked at the path, found it empty, and saved by a rename. The vessel's version had no copy and no record.
**Cause.** An open took a file of size 0 to have nothing to read, and that size counted the staged truncation.
**Fix.** It goes by the size of the saved version. [The decision](../proof-of-reading.md) has the rest.
**Test.** `tests/defects/workstations/open-of-emptied-file-counts-as-reading-it.sh`.
**Cost.** None.
