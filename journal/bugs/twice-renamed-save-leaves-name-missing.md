# After `rsync --delay-updates`, other sites had no file until the new bytes came
Status: fixed

**Found by** an independent test of real programs.
**How it showed.** The old model went as soon as the names arrived.
**Cause.** The log got a delete and a create.
**Fix.** It has held since 46573afe, probably because a site [keeps the old revision](../revisions.md).
**Test.** `twice-renamed-save-leaves-name-missing.sh`, which showed at ffea39cb.
**Cost.** None known.
