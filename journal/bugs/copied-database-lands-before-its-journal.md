# A database that is copied in can arrive before its log, and lack commits meanwhile
Status: fixed

**Found by** an independent test of a suspicion.
**How it showed.** An instrument's database is copied into the tree with its write-ahead log, the log first. The small database lands at the vessel long before the large log. A query there succeeds, and lacks confirmed transactions: a state that the office's tree never showed. In the control the vessel waits for both.
**Cause.** A log waited for its database, but no database for its log.
**Fix.** Incoming logs and journals are listed. New bytes of a database stay incoming while one that the same site saved is on its way (`freeze_databases_ahead_of_logs`).
**Test.** `tests/defects/suspected/copied-database-lands-before-its-journal.sh`, and `a_database_is_not_shown_ahead_of_its_log_or_journal`.
**Cost.** One scan in each command that changes files while any is incoming. Earlier releases ignore the new rows.
