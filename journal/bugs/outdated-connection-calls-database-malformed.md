# A checkpoint by a connection whose database has been replaced says "malformed", though nothing is
Status: fixed

**Found by** an independent test of the mount and Samba.
**How it showed.** As in outdated-connection-leaves-log-alone. An old connection's checkpoint may be refused, but must not call a sound database malformed.
**Cause,** by reading. Probably that such a connection can still open the new version's -shm file.
**Fix.** Such a connection is [refused the lock for a checkpoint](../database-logs.md), which would compare the other version's index with its own size.
**Test.** `tests/defects/clients/outdated-connection-calls-database-malformed.sh`.
