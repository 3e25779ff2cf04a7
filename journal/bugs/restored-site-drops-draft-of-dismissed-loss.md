# A restored site drops a save that only its backup has, if the record of that loss has been dismissed
Status: fixed

**How it showed.** By reading, in the review of [superseded-backup-repeats-its-saves](superseded-backup-repeats-its-saves.md), and then on a fleet. A vessel was restored from an old backup, the record
of its lost save was dismissed, and it was restored from a newer backup that had caught an earlier save of that file. Neither site then had the file. The backup itself still has it.
**Cause.** A draft that the log covers was dropped unless a record of a loss lay near it. Dismissing removes that record, and a file that was moved before it was lost leaves its record elsewhere.
**Fix.** Each origin's row keeps the timestamp of its last entry that gave up a version. That outlives the record, truncation and the file, and comes with an adopted state. A draft with a save in it is
dropped only if nothing at all has been given up since the backup (`Hindsight` in `tree/src/local/doubt.rs`). The receiver of a delivery goes by the same rule.
**Test.** `tests/defects/recovery/restored-site-drops-draft-of-dismissed-loss.sh` failed before, and passes now. `backups::a_draft_is_kept_wherever_the_save_that_came_of_it_was_lost` has the moved file.
**Cost.** The data format and the version of messages have changed. After any site has lost any save, restoring an earlier busy backup sends the saves that it had caught a second time.
**Review.** Run with three sites: with a reset in place of the older backup, with no restore in between, after the log had been truncated, and with the primary away at the last restore. The save reached the office each time.
