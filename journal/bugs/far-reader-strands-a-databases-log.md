# A reader at another site kept a dead program's commits from ever leaving
Status: fixed

**Found by** an independent test of the core.
**How it showed.** The reader removed an index that had reached its site. The writer's site then never recovered its log.
**Cause.** Recovery removed the log first. That let the other delete through, so removing the index failed, and the whole plan with it.
**Fix.** The index goes before the log.
**Test.** `tests/defects/core/far-reader-strands-a-databases-log.sh`.
**Cost.** None.
