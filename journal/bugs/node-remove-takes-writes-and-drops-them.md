# A node that had been removed took writes for three seconds, and dropped them
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** It needed an open file that had been unlinked.
**Cause.** That file counted as unsaved, so the node ended its pause in order to save it.
**Fix.** Only files that have a name count. The pause also lasts until the process ends, since one waiting write could otherwise slip through as the node was dropped.
**Test.** `tests/defects/site/node-remove-takes-writes-and-drops-them.sh`, which failed without the fix.
**Cost.** None known.
