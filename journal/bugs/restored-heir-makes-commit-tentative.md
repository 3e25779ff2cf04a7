# A committed save can be called tentative again if the heir is restored during a handover
Status: fixed

**Found by** the simulator, at seed 7700620.
**How it showed.** A site hears that its save is committed while the primary hands over. The heir is then restored from a backup, and the save is tentative again.
**Cause.** The heir's acceptance outlived the restore, so the primary handed over. A primary that lacks committed bytes says so before it commits, and the heir did, though the former primary had them.
**Fix.** Between a handover and the heir's first commit, the former primary answers for the bytes (`guarantor` in `replica/src/office.rs`). The heir fetches what it lacks, unless the former primary says that it lacks them too, or is retired.
**Test.** `tests/defects/simulated/restored-heir-makes-commit-tentative.sh`, `tests/defects/members/restored-heir-disowns-committed-chart.sh` on a real fleet, and the histories `an-heir-awaits-bytes-*`.
**Cost.** Nothing commits while such an heir fetches. If the bytes are lost with the former primary just then, an administrator must take over or retire it.
