# A mirror saved two of the source's files into one
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A file was renamed in the tree, and the source made another under that name. One of the two was then nowhere, and `--compare` exited 0.

**Cause.** The tree's file stood for one by its identity, and for the other by its place.

**Fix.** A file that is one thing's twin is never taken for another's, and a plan has only one step for a file.

**Test.** `tests/defects/commands/mirror-saves-two-files-into-one.sh`, and `tests/defects/import/mirror-takes-equal-files-for-one.sh`.

**Cost.** One more key for each thing in a mirror's memory, which the first pass adds.
