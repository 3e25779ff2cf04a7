# Commits stayed at their site once the journal was turned off
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** A program with `locking_mode=exclusive` makes its table, sets `journal_mode=off` for a bulk load, and commits with `synchronous=full`. The other site stays at the commit before the switch. In the control the journal stays on.
**Cause.** SQLite leaves the voided journal there, closed but still held. `may_roll_back` in crates/fs/src/sqlite/mod.rs takes any held journal that has bytes for a live one, so no `fsync` sends the database, and no journal ends any more.
**Fix.** A journal keeps its database at home only while it is open on the writer's node.
**Test.** `tests/defects/clients/synced-commits-stay-home-after-journal-is-turned-off.sh`.
**Cost.** A look through the open handles at each write of a transaction.
