# In the simulator, `resolve --keep original` is refused while the copy is locked, if another site's change waits for that lock
Status: fixed

**Found by** the simulator's seed 1000867.
**How it showed.** A conflict copy is locked, and another site has settled the conflict and moved the original. Keeping the original here is refused as if something had changed.
**Cause.** A lock keeps changes from its name only while its file is there. The delete of the locked copy was sealed at once, and let the other site's entries through before the original was saved again.
**Fix.** A plan removes a locked file after the saves that follow (`View::in_safe_order`).
**Test.** `tests/defects/simulated/simulated-resolve-is-refused-while-copy-is-locked.sh`.
