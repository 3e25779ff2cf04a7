# A backup that an editor is about to remove takes the name of another site's
Status: open

**Found by** the checker's short seed 3, once in about sixty runs of the short seeds, on a machine with eight times as much work as cores.
**How it showed.** Two sites saved one drawing as Vim does, 5 s apart. At the second, the last step, `unlink("plan.dwg~")`, gave `ENOENT`, and `plan (conflict from …).dwg~` stayed at every site. Nothing was lost.
**Cause.** Inferred from the record, and the simulator gives the same tree. A finished save is sealed 250 ms after its close. If the editor removes its backup later than that, the backup is logged, and its delete follows.
In between it reaches the other site, and wins the name against the backup in that site's draft. That one is sealed as a copy, and so stays one when the first has gone.
**Not fixed.** To wait 2 s for every backup would delay each save of the editors that keep theirs. The root is that an arriving file takes a name which a local draft has only just been given.
It could be held back until that draft is sealed, as it is for a lock.
**Test.** `tests/defects/simulated/simulated-passing-backup-takes-anothers-name.sh`.
