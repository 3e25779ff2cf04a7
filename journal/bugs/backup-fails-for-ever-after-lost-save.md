# After one lost save, every backup failed
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** A vessel loses one unsent save. The surveyor saves the survey again, and the administrator dismisses the record. No conflict or alarm is left, and `verify` passes. Yet every `backup create` there exits 1 from then on, and says that the site has lost the survey's "newest save", which it has just backed up. So does `backup restore`. A nightly job is red for good, which hides the next real failure. The control leaves out the damage.
**Cause.** crates/tree/src/view/findings.rs, `own_lost_saves`, lists all that is `sought`. A missing version is never given up, also when its record is closed.
**Fix.** A lost save counts only until its record is closed.
**Test.** `tests/defects/operator/backup-fails-for-ever-after-lost-save.sh`.
**Cost.** None.
