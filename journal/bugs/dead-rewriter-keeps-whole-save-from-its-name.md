# A whole save became a copy, because a dead node had emptied the file before
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** The name had yesterday's results. It was a regression, from 767a67ac, and was in no release.
**Cause.** Emptying an empty file overwrites nothing, so the save seemed to build on the dead node's half.
**Fix.** A rewrite builds on no half that has no bytes.
**Test.** `tests/defects/clients/dead-rewriter-keeps-whole-save-from-its-name.sh`, which failed without the fix.
**Cost.** None known.
