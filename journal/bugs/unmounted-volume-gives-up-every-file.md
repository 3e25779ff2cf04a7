# A start without the `content` volume gave up every file
Status: fixed

**How it showed.** Found by a tester of the fixes. The volume was mounted later, but the files had been deleted as lost.
**Cause.** The fix of [backup-of-running-node-commits-missing-bytes](backup-of-running-node-commits-missing-bytes.md) took the bare mount point for a copy of the directory.
**Fix.** The note of where the files were is kept inside `content`, so a bare mount point has none (`node/src/home.rs`).
**Test.** `tests/defects/recovery/unmounted-volume-gives-up-every-file.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Only read; I saw nothing that loses data.
