# On a full disk, an empty file replaced one that had a date in its name
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** A job renamed `report.csv` to `report-20270109.csv` before its close. The bytes could not be saved, yet the morning's report was replaced. It was a regression, from 2cbc98ac, and was in no release.
**Cause.** A name that only gained a number passed for a log's rotation, which could leave its staged bytes behind.
**Fix.** That exception is gone (`needs_all_bytes`, `fs/src/names/staged.rs`). Asking for a saved byte would not do: a report that is appended to its saved header makes the same calls as a log.
**Test.** `tests/defects/clients/dated-name-is-replaced-by-unsaved-file.sh`, which failed without the fix.
**Cost.** [Rotating an open log on a full disk](full-disk-refuses-a-logs-rotation.md) fails again.
