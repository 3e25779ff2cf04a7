# A restored site with its links up took its own saves for lost, and repeated its drafts
Status: fixed

**How it showed.** By reading, and at the same time in the audit's seed 801: a deleted file and a temporary one were back. The gateway had logged that saves were lost, and none was.
**Cause.** A site that wants a version of its own, which the primary has not called stored, says that it lacks it. That sealed all drafts in doubt. But a site that is catching up reads its own entry some batches before the primary's word.
**Fix.** Drafts are sealed for a loss only once the primary and another site both lack the bytes (`may_lose_bytes` in `tree/src/abandon.rs`).
**Test.** `tests/defects/recovery/restored-site-repeats-draft-while-catching-up.sh` failed before, and passes now.
**Cost.** If a save really is lost while the primary is away, the backup's drafts stay at their site until it is back.
**Review.** Run, with little to catch up on: with the primary away, after the log had been truncated, and with the file saved over at the office. Nothing was repeated.
