# A restored site drops a save that only its backup has, if the record of that loss has been dismissed
Status: open

**How it showed.** By reading, in the review of [superseded-backup-repeats-its-saves](superseded-backup-repeats-its-saves.md), and then on a fleet. A vessel was restored from an old backup, the record
of its lost save was dismissed, and it was restored from a newer backup that had caught an earlier save of that file. Neither site then had the file. The backup itself still has it.
**Cause.** `review_drafts` (`tree/src/local/doubt.rs`) drops a draft that the log covers unless `has_lost_any` finds a record of a loss near it. Dismissing removes that record.
**Fix.** None has been tried. A superseded site asks the receiver whether it has the bytes, but this site decides from its own tree. It needs that question too, or a mark that outlasts the dismissal.
Either changes a format. Sealing every covered draft would bring deleted files back after each restore of a busy backup.
**Test.** `tests/defects/recovery/restored-site-drops-draft-of-dismissed-loss.sh`, which is expected to fail. Its control leaves the record open.
**Cost.** None.
