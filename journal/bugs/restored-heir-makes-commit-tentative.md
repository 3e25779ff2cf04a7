# A committed save can be called tentative again if the heir is restored during a handover
Status: open

**Found by** the simulator, at seed 7700620.
**How it showed.** A site hears that its save is committed while the primary hands over. The heir is then restored from a backup, and the save is tentative again.
**Cause.** Not traced.
**Fix.** None has been tried.
**Test.** `tests/defects/simulated/restored-heir-makes-commit-tentative.sh`, which is expected to fail.
