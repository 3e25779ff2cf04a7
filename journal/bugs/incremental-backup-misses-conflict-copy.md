# A file that becomes a conflict copy keeps its change time
Status: fixed

**How it showed.** A tester of clients took an incremental backup with `tar --newer` after a link had returned. It left out a file that had become a copy.
**Cause.** A name is derived from all that want its place, and only what had been changed itself got a new change time.
**Fix.** At the end of a command the names at the contested places that it has touched are compared with what they were, also within directories that have merged or parted (`tree/src/renamed.rs`).
**Test.** `tests/defects/wrong-answers/incremental-backup-misses-conflict-copy.sh` and `tests/defects/wrong-answers/derived-rename-keeps-change-time.sh` failed before, and pass.
**Cost.** The other forks of such a file get the new time too. When directories merge or part, their names are read, [in slices](../large-merges.md).
**Review.** By a tester, of the fix as it then was: Two random partitions over 70 folders with clashing files and directories converged, and all 65 renamed inodes got a new change time.
