# An editor that has read one byte of another site's version saves over it with no copy
Status: open

**Found by** an independent test of a suspicion.
**How it showed.** An editor loads two drawings, and the vessel's versions arrive. It reads the first byte of one, which is the same in both versions, and calls only posix_fadvise(WILLNEED) on the other. It then saves its stale text. The vessel's versions have no copy and no record; only the history has them. In the control it does not glance. docs/conflicts.md admits "any part", so only the second case, in which nothing was read, decides.
**Cause,** by reading. any FUSE read counts as having seen the version, and the kernel's read-ahead comes in the caller's name (journal/bugs/editor-is-taken-to-have-read-new-version.md). Not traced in the code.
**Fix.** None has been tried.
**Test.** `tests/defects/suspected/glance-passes-for-reading.sh`, which is expected to fail.
