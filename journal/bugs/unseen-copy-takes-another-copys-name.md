# The copy of an unseen version took the name of another copy
Status: fixed

**How it showed.** Seed 2000065061 of the simulator (`Posix`). The other copy got a new name. Nothing was lost.
**Cause.** Two versions of one branch derive the same conflict name. The new copy avoided only real names, and not those that other copies were shown under.
**Fix.** It avoids those too (`add_copy`, `tree/src/local/unseen.rs`).
**Test.** `the-copy-of-an-unseen-version-wants-another-copys-name.ron` failed before, and passes.
**Cost.** None.
**Review.** Only the change was read, and nothing was run. No flaw was found.
