# A restored file was taken from its owner because a namesake had been given away
Status: fixed

**Found by** an independent test of fixes to the history.
**How it showed.** Alice deletes her report. Later root makes another file of that name and gives it to Bob, who deletes it. Root restores Alice's version. In the control Bob makes his file himself.
**Cause.** crates/node/src/restore/mod.rs, `undoing_no_chown`, counts the chown of a file that never was hers.
**Fix.** The `chown` of a later file counts only if that file was ever the version's owner's.
**Test.** `tests/defects/history/namesakes-chown-takes-restored-file-from-owner.sh`.
**Cost.** None.
