# A log that is copied in goes into another site's database
Status: fixed

**Found by** an independent test of the clients.
**How it showed.** A database was copied in with its log while another site committed to it. It became the conflict copy, and the next query wrote its log into the other site's version.
**Cause.** A copied log is a file of its own, and does not follow its database into a conflict.
**Fix.** A close or rename that puts the two beside each other notes a hash of both on the log. Before SQLite gets a lock on any side of a conflict, a parted log is written into the side that has exactly those bytes (`fs/src/sqlite/copied.rs`).
Authors and timestamps alone cannot tell whose log it is. Moving the log beside the copy would part them again when the copy's name changes. [Some variants](copied-log-outlives-its-deleted-conflict-copy.md) are open.
**Cost.** A hidden attribute, from level 4. Each of SQLite's first locks looks for conflict copies. A database is busy while another's log beside it cannot be taken away, as on a full disk.
**Test.** `tests/defects/clients/copied-log-goes-into-another-sites-database.sh`, and `copied-log-stays-with-its-database.sh` for the journal modes and the ways to copy and settle.
