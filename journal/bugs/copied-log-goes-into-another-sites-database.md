# A log that is copied in goes into another site's database
Status: open

**Found by** an independent test of the clients.
**How it showed.** A database was copied in with its log while another site committed to it. It became the conflict copy, and the next query wrote its log into the other site's version.
**Cause.** A copied log is a file of its own, and does not follow its database into a conflict.
**Fix.** Not tried. As for [copied-database-lands-before-its-journal](copied-database-lands-before-its-journal.md), the fleet must know which version of a log belongs with which of the database.
**Test.** `tests/defects/clients/copied-log-goes-into-another-sites-database.sh`, which is expected to fail.
