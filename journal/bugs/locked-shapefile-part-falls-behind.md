# A locked part of a shapefile falls behind the others
Status: open

**Found by** a tester.
**How it showed.** While a reader aboard held a shared lock on a table, the vessel showed the office's new shapes beside the old table. [The manual](../../docs/conflicts.md#units) says that a locked file delays all that follows it in its unit.
**Cause.** [The fix for marked folders](locked-database-falls-behind-its-unit.md) holds an entry only if the locked place is in a git directory or a marked folder (`tree/src/shown/held/locks.rs`). In a shapefile only the locked part is frozen.
**Test.** `tests/defects/recorded/locked-shapefile-part-falls-behind.sh`, which is expected to fail.
