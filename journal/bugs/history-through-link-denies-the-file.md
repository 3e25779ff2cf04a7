# `history` denied a file whose path led through a symbolic link
Status: fixed

**How it showed.** Found by a tester of the fixes. It said that there was no such file.
**Cause.** The first fix of [link-hides-deleted-directorys-history](link-hides-deleted-directorys-history.md) let every link pass.
**Fix.** Only one passes whose name is also a deleted directory's (`first_link` in `node/src/access.rs`).
**Test.** `tests/defects/history/history-through-link-denies-the-file.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Read the fixes and ran their tests, which hold. No variants were run.
