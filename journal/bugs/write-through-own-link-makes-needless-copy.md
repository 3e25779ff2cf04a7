# Writing through a link that the program had made left a needless copy
Status: fixed

**How it showed.** Found by a tester of the fixes. Nothing was concurrent.
**Cause.** The link's version, noted under its path, was taken for the version of the file that the program had read.
**Fix.** An open overlooks a basis that is still shown as a link (`fs/src/handles.rs`).
**Test.** `tests/defects/saves/write-through-own-link-makes-needless-copy.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: A stale editor that wrote through its own link still left the unseen version as a copy, whether it had read by the link or by the real name.
