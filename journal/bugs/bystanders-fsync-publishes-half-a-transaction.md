# Another program's `fsync` sent half a transaction to other sites
Status: fixed

**Found by** an independent test of the core.
**How it showed.** After `sync ledger.db`, another site saw 3,276 of 5,000 rows changed by a transaction that was then rolled back.
**Cause.** Any `fsync` of a database called it whole. With `synchronous=off` it also saved the database ahead of its journal.
**Fix.** [No `fsync` ends a transaction](other-sites-read-uncommitted-transaction.md), one by a handle that has written nothing finishes no database, and every save of a database saves its journal first.
**Test.** `tests/defects/core/bystanders-fsync-publishes-half-a-transaction.sh`, and `core/transactions-leave-whole-in-every-mode.sh` for 24 combinations of settings.
**Cost.** None.
