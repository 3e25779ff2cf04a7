# Keeping both sides takes a database from its log
Status: fixed

Found by an independent test of earlier fixes. A commit to an open conflict copy was in no database afterwards.

**Cause.** The copy was renamed without its log.

**Fix.** Settling does not move a locked file that has a log, an index or a journal.

**Test.** `clients/keeping-both-takes-database-from-its-log.sh`.

**Cost.** Its programs must close first.
