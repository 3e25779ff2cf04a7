# The restore of a large folder splits a shapefile, or a database from its log
Status: fixed

**Found by** a tester, who read the fix to [unrelated-loss-repeats-caught-saves](unrelated-loss-repeats-caught-saves.md). That fix brought it in.
**How it showed.** The office restored a deleted folder of 66 files. A vessel that lacked their bytes showed `map.dbf` without `map.shp` until that had crossed the link. In another folder it showed a database without its `-wal`.
**Cause.** `refill` in `node/src/restore/mod.rs` makes 64 files at a time, wherever a unit ends. The batches used to join one draft if they came quickly enough. Each is now sealed at once, so the parts are in separate entries.
**Fix.** A folder of more than one batch is not sealed at once.
**Left.** Batches that come more slowly than a draft lasts are still sealed apart, as in 0.3.0.
**Test.** `tests/defects/recovery/restore-of-large-folder-splits-unit.sh`.
