# A record that had been synced was only in a copy after an idle writer's node died
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** Two programs each changed their own record of one file. It was a regression, from 767a67ac, and was in no release.
**Cause.** Between nodes, every unfinished writer counted as a rewriter. On one node, so did one whose record was the first.
**Fix.** A node says whether its programs only patch (`Writing::only_patches`), and is then no rewriter. A patcher speaks for all on its node that have not emptied the file.
**Test.** `tests/defects/clients/synced-record-is-taken-back.sh`, which failed without the fix.
**Cost.** If somebody patches and syncs a file that another program on that node is overwriting from the top, the half goes out, as it did at ffea39cb.
