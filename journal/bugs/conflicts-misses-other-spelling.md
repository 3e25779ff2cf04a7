# `conflicts` and `resolve` missed a path that was spelt in another case
Status: fixed

**How it showed.** Found by a tester of the clients. In a fleet that ignores case, `hawser conflicts hulls` said that there were none, though `Hulls` had one.
**Cause.** They compared paths byte for byte.
**Fix.** They compare by the fleet's rules for names (`node/src/conflicts.rs`).
**Test.** `tests/defects/wrong-answers/conflicts-misses-other-spelling.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Read the change and ran its test, which holds. No variants were tried.
