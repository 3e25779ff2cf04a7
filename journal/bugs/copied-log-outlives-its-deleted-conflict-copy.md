# A copied log outlives its deleted conflict copy, and goes into the other side
Status: fixed

**Found by** reading, as what the fix of [copied-log-goes-into-another-sites-database](copied-log-goes-into-another-sites-database.md) leaves.
**How it showed.** The conflict copy is deleted with `rm` before SQLite has opened either side. The next query writes its log into the database that has the name.
**Cause.** A parted log is recognised only by its note, and while its database is shown as a side of the conflict. By reading, the same goes for a copy that was moved or has yet to land, and for a log that was imported or copied alone.
**Fix.** A log [names its version](../database-logs.md), and shows only beside that.
**Test.** `tests/defects/clients/copied-log-outlives-its-deleted-conflict-copy.sh`.
