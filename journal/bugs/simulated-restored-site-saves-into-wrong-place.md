# In the simulator, a restored site with no retention shows a file under another name than the reference
Status: fixed

**Found by** the simulator's seed 1001952.
**How it showed.** The primary is lost, the fleet forgets a version, and a site is restored from a backup that has it and saves over it.
**Cause:** not traced. 0ec16ca0 fails in the same way.
**Test.** `tests/defects/simulated/simulated-restored-site-saves-into-wrong-place.sh`, which is expected to fail.
