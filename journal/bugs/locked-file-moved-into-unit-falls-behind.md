# A locked file that is moved into a marked folder falls behind it
Status: open

**Found by** a tester.
**How it showed.** The office moved a tile into a marked folder, and saved an index that names it. The vessel, where the tile was locked at its old place, showed the index without the tile.
**Cause.** `lock_in_way_of` (`tree/src/shown/held/locks.rs`) counts a lock only at a place that lies in a unit. So the move is admitted, and then frozen.
**Test.** `tests/defects/recorded/locked-file-moved-into-unit-falls-behind.sh`, which is expected to fail.
