# A program that tried a refused save again emptied the file
Status: fixed

**Found by** a tester, with a quota and no fault.
**How it showed.** It opened the file a second time with `O_TRUNC` before closing the first descriptor. Both writes were refused, both closes succeeded, and the file was empty at every site.
**Cause, fix and cost** are those of [second-refused-overwrite-empties-file](second-refused-overwrite-empties-file.md).
**Test.** `tests/defects/checked/retried-overwrite-over-quota-empties-file.sh`.
