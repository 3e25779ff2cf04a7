# A database that a backup had caught took the name from its newer version
Status: fixed

**How it showed.** In the audit's seed 2710000000, 21 rows had the name at every site and 42 were the conflict copy. A script then got the same from a program that only read the database just after the restore.
**Cause.** A database's save claims its name, and the latest claim holds. The reader copied in the log that the backup had caught, which counted as this site's transactions.
The seed had no reader, and was not reproduced. Its backup came just after a close. By reading, a cold start dropped the claims of held files only, so a finished save that was still a draft kept its own.
**Fix.** A save claims nothing if its database's only log is one that a dead node has left. And a cold start drops every draft's claim on a name that nothing else wants.
**Test.** `tests/defects/recovery/reader-at-restored-site-sets-database-back.sh`, and `backups::a_databases_save_that_a_cold_start_has_caught_claims_no_name`.
**Cost.** The reader's version is still a needless copy.
