# Other sites read a transaction that was never committed
Status: fixed

**Found by** an independent test of the clients.
**How it showed.** SQLite was killed between its sync of the database and its removal of the journal. Its site rolled back, and a cut-off vessel went on answering from the transaction.
**Cause.** The `fsync` called the database whole, though the commit comes after it.
**Fix.** A database stays at its site while its journal has bytes and is being written. Removing, truncating or zeroing the journal lets it go.
A removal still does that one step before the name goes, so a node that dies between the two can have sent a whole transaction that it then rolls back. The README lists that.
**Test.** `tests/defects/clients/other-sites-read-uncommitted-transaction.sh`, and `core/transactions-leave-whole-in-every-mode.sh` for 24 combinations of settings.
**Cost.** One more entry in the site log for each synced commit with a journal. Not measured.
