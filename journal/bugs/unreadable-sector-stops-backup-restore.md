# One unreadable sector made a whole backup useless
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `restore`, `rebuild` and `create --repair` all ended at the first `EIO`.

**Cause.** Only wrong bytes counted as damage.

**Fix.** So do `EIO` and a file system's checksum errors. If reading ahead meets one, only what is needed is read again.

**Test.** `tests/defects/commands/unreadable-sector-stops-backup-restore.sh`.

**Cost.** None.
