# In the simulator, `resolve --keep original` is refused while the copy is locked, if another site's change waits for that lock
Status: fixed

**Found by** the simulator's seed 1000867.
**How it showed.** A conflict copy is locked, and another site has settled the conflict and moved the original. Keeping the original here is refused as if something had changed.
**Cause:** the delete of the copy is sealed at once, which ends the lock and lets the other site's entries through in the middle of the plan. The original then has another inode. 0ec16ca0 passes, since it kept the old inode until those bytes had landed.
**Test.** `tests/defects/simulated/simulated-resolve-is-refused-while-copy-is-locked.sh`, which is expected to fail.
