# A committed version can be called tentative again
Status: open

**Found by** the promise checker.
**How it showed.** Short seed 1 broke `CommitIsFinal` once at 46573afe, 3 s after a full disk and during a handover. Its record was not kept. Eight runs with a build that logs every such change did not repeat it, on starved cores.
The simulator does not check P15. With a trial check, 28 of about 1,500 seeds broke it, in four ways: a lock, or probably a draft, keeps a file at a place that a commit has moved it from (16), a lock keeps a version in sight that has been forgotten (7), a version is no longer `stored` (3), and a deleted one is revived (2). Which of these the checker met is not known.
**Cause.** `is_ashore` in `replica/src/status.rs` works the answer out from the committed state as it is now, with a special case for each way in which a site shows something older.
**Fix.** None has been tried. A face that is held could remember that it was committed, in place of those cases.
**Test.** `tests/defects/core/locked-version-becomes-tentative-again.sh`, which is expected to fail.
**Cost.** None yet.
