# A program that had read a symbolic link still made a conflict by replacing it
Status: fixed

**How it showed.** Found by the audit. A service made a link, read it after another site had changed it, and changed it again. The other site's link stayed as a copy.
**Cause.** Making a link was noted as a save, but reading one was not noted as a read.
**Fix.** Only a real `readlink` counts, and only by a program that has made a link under that name (`note_reading_of_link` in `fs/src/attributes.rs`). At first any following of a link counted, which [made needless copies](write-through-link-makes-needless-copy.md) and [lost links](stat-counts-as-reading-a-link.md).
**Test.** `tests/defects/wrong-answers/reading-a-link-is-not-seeing-it.sh` showed it before, and holds now.
**Cost.** Following a link looks up the caller's process. Not measured.
**Review.** By a tester, of the fix as it then was: The fix has two regressions, together worse than the bug: write-through-link-makes-needless-copy and stat-counts-as-reading-a-link.
