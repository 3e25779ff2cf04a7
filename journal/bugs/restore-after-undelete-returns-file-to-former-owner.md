# Once a file has been deleted and restored, `restore --version` gives it back to a former owner
Status: fixed

**Found by** an independent test of the history.
**How it showed.** A contractor leaves, and root gives his file to Kari. It is deleted by mistake and restored, as hers. Then root goes back to an earlier version. It is the contractor's again. The same follows `cp -p prices new`, a pause and `mv new prices`, or `--version` while the file is deleted. In the control it is never deleted.
**Cause.** node/src/restore/mod.rs asks `was_given_away` about the object that is shown. The version and the `chown` belong to an earlier one.
**Fix.** A `chown` of any file that has had the path counts, also when `--version` brings back a deleted file.
**Test.** `tests/defects/commands/restore-after-undelete-returns-file-to-former-owner.sh`.
**Cost.** None.
