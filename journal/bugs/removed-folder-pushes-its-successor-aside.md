# A removed folder came back and took the name of a new, private one
Status: fixed

**Found by** an independent test of the fixes to saves.

**How it showed.** A user removed `out/` and made it anew with mode 700, while a job on another node had a line staged in it. At the job's close the old folder had the name again, with its old mode.

**Cause.** The save revived the folder. It could not merge with one of other rights, and the older of the two gets the name.

**Fix.** A folder that is revived for a file which this site removed is pinned under a conflict name, unless it merges with what has its name (`tree/src/local/save.rs`).

**Test.** The script of this name, and `removed-folder-gives-way-to-any-successor`.

**Cost.** None.
