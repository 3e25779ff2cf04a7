# Many directories that merge under one name stop a site from taking in the log
Status: fixed

**How it showed.** A tester of replication had 1,500 removed directories kept under one name. Taking that in counted as poison, and the vessel took nothing more from the office.
**Cause.** By reading: each member, and each name in one, had all the members read and sorted again.
**Fix.** A view remembers the merged directories that it has found, and reads one with many members whole once many names have been looked up in it (`Merged`, `tree/src/view/names.rs`). The search for conflicts sorts each place once.
**Test.** `tests/defects/fleet/many-merged-directories-stop-the-link.sh` failed in three of the tester's four runs, and passes.
**Cost.** A single call in such a directory still reads all its members. So does each file that changes there while any file of the site is locked.
**Review.** By a tester, of the fix as it then was: As strict as the original, by reading: the same 1,500 folders and limits, and the environment can no longer lower the count.

**Again.** The story later failed by chance on crowded machines. A profile had 94% of the vessel's time in `KernelCache::replaced`, which called `stat` on each member only to learn whether it was gone, and so read all members each time.
It now reads one row.
