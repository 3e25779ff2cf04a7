# A `resolve` just before a backup put a deleted version in `Recovered/` after the restore
Status: fixed

**How it showed.** `short_seeds_keep_every_promise` broke `ValidTree` once in some twenty runs of seed 1. A site kept the original of a conflict 1.4 s before
its backup. That version was then deleted and forgotten, and after the restore it was in `Recovered/`. Nothing was lost. The same steps in the simulator end
the same way, and end well if 2.1 s pass before the backup.
**Cause.** Deleting the copy vacates its name, so the draft waited 2 s for it to be refilled, and with it the new save of the kept version. The restored site sealed that save again.
**Fix.** A `resolve` seals the drafts that it begins, in the same command (`Plan::is_final`). One that it joins may be another program's unfinished save, and keeps its time.
That and other drafts [can still do the same](busy-backup-recovers-forgotten-file.md).
**Test.** `resolving::settling_leaves_no_draft_for_a_restored_backup_to_repeat` failed before, and passes now. `settling_does_not_seal_another_programs_unfinished_save`
guards the limit. The checker's seed was not run again.
**Cost.** Data format 24, since a plan has one more field.
**Review.** Nobody else has tried to break it.
