# Backups keep failing for a damaged save that has been made again
Status: fixed

**Found by** an independent test of 97d2ab0c.
**How it showed.** One bad sector spoils a vessel's unsent save, and the surveyor saves the file again. `verify` passes, but each `backup create` names the old version and exits 1. Nothing else is left out.
**Cause.** A new head clears `Branch::absence` (crates/rules/src/saves.rs), so nothing says that this loss has been reported.
**Regression:** in part. 0ec16ca0 does the same if the sector is not among the last megabytes stored. If it was, recovery dropped the whole save, which hid this.
**Fix.** The rows already list the versions that have ever been missing. A backup passes over one of those that is history now, unless the primary has stored it since.
**Test.** `tests/defects/operator/backup-keeps-failing-for-damaged-save.sh`.
