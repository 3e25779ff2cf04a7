# A committed version can be called tentative again
Status: fixed

**Found by** the promise checker.
**How it showed.** Short seed 1 broke `CommitIsFinal` once at 46573afe, 3 s after a full disk and during a handover. Its record was not kept. Eight runs with a build that logs every such change did not repeat it, on starved cores.
The simulator did not check P15. With a trial check, 28 of about 1,500 seeds broke it, in four ways: a lock, or probably a draft, keeps a file at a place that a commit has moved it from (16), a lock keeps a version in sight that has been forgotten (7), a version is no longer `stored` (3), and a deleted one is revived (2). Which of these the checker met is not known.
**Cause.** The answer was worked out from the committed state as it is now, which moves on under a file that is kept in sight.
**Fix.** The command that takes the proof away leaves a row that says that the version was committed at that place (`replica/src/ashore.rs`). The row goes when the version is no longer shown there.
Two cases stay, since P14 needs them: the primary says that it lacks the bytes of a living version, as an heir does of one that was deleted during the handover and then revived (seed 4503599627370776), and a restored site adopts a state and cannot yet tell whether its commits stand.
**Test.** `tests/defects/core/locked-version-becomes-tentative-again.sh`, and the simulator's new check `CommitIsFinal`, on every seed.
**Cost.** A few more reads for each changed file that is tentative, locked or in a draft. Earlier releases ignore the new rows.
