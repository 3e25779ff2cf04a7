# After a crash, the backup of a file that only one program saves can get a conflict copy
Status: open

**How it showed.** Found by the audit, in seeds 1503 (`--sick`) and 1507 (`--services`) at d534131, at a load of up to 337. A program saved by renaming `doc` to `doc.bak` and its new file to `doc`. Its node was killed during
a save that took effect, and it then saved twice within a second. The killed save stayed as a conflict copy of `doc.bak`. Nothing was lost.
**Cause.** Not traced. Eleven seeds at 56a9070 and e76647d did not show it, so a later fix for stale editors may have brought it.
**Fix.** None was tried.
**Test.** None yet: six scripts did not show it.
**Cost.** None.
