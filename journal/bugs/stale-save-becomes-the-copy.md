# A stale editor's save becomes the copy, where it should take the name
Status: fixed

**How it showed.** Seed 2000081200 of the simulator (`Posix`), whose history also fails at db4aeda. Both versions are kept.
**Cause.** A colleague's save had claimed the name, and was sealed while the file was held back for an incoming fork. What was held back kept the draft's claim, which is later than any, so the editor's own claim could not beat it.
**Fix.** Such a claim takes its entry's timestamp (`hold_back`, `tree/src/record.rs`).
**Test.** `tests/defects/simulated/stale-save-becomes-the-copy.sh` failed before, and passes.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Read, and ran stale saves in place and by rename over three-way conflicts, with and without locks, on a real fleet. All were right, but the older build gave the same results, so I did not reach the fixed path outside the simulator.
