# In the simulator, a restored site with no retention shows a file under another name than the reference
Status: fixed

**Found by** the simulator's seed 1001952.
**How it showed.** The primary is lost, the fleet forgets a version, and a site is restored from a backup that has it and saves over it.
**Cause.** The reference was wrong. By the rules a forgotten version counts as its file's first, so a save on it replaces that. The reference gave such a save no ancestor, and went on showing the first version.
**Fix.** The reference follows the rule. A wrong guess came first: that the site had the first version's bytes only in the simulator's books.
**Test.** `tests/defects/simulated/simulated-restored-site-saves-into-wrong-place.sh`.
