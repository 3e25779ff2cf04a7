# Writing through a link that the program has made leaves a needless copy
Status: fixed

**How it showed.** Found by a tester of the fixes. Nothing was concurrent, and nothing is lost.
**Cause.** The link's version, noted under its path, is taken for the version of the file that the program has read.
**Fix.** The table notes that the process made a link there, and a path through the link does not find that entry. Overlooking every basis that is now shown as a link was tried first, and lost a version where another site had replaced the file by a link.
**Test.** `tests/defects/saves/write-through-own-link-makes-needless-copy.sh`.
**Cost.** None.
