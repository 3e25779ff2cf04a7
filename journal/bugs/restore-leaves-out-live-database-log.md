# A restore left out a log that its database needed
Status: fixed

**How it showed.** Found by a tester of the fixes. A database was restored by name, and then its folder. The commits in its log were missing.
**Cause.** The first fix of [restore-brings-back-stale-database-log](restore-brings-back-stale-database-log.md) took every log for stale whose database was there.
**Fix.** A log is left out if its database was changed in the tree after the log was last saved, is locked, or is another file than the one that the log was beside (`contents` in `node/src/restore/choice.rs`).
**Test.** `tests/defects/history/restore-leaves-out-live-database-log.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Holds for imported and freshly copied databases. It has a regression against both older builds: a live log that was copied just before its database is left out (restore-leaves-out-log-that-was-copied-first).
