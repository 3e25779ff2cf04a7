# On a full disk, an empty file replaces one that has a date in its name
Status: open

**Found by** an independent test of the fixes.
**How it showed.** A job renames `report.csv` to `report-20270109.csv` before its close. The bytes cannot be saved, yet the morning's report is replaced. It is a regression, from 2cbc98ac.
**Cause.** A name that only gains a number passes for [a log's rotation](full-disk-refuses-a-logs-rotation.md), which may leave its staged bytes behind (`needs_all_bytes`, `fs/src/names/staged.rs`).
**Fix.** None has been tried. Removing the exception should mend it, and would refuse the rotation again. Asking for a saved byte is not enough: a report that is appended to its saved header makes the same calls as a log.
**Test.** `tests/defects/clients/dated-name-is-replaced-by-unsaved-file.sh`, which is expected to fail.
