# A full disk refused a save while room was on its way back
Status: fixed

**How it showed.** A user deletes a large file, and the store takes over a minute to look for what can go, as it would with tens of millions of files.
**Cause.** A call waited for a minute at most, and not at all if the last sweep had taken longer.
**Fix.** A call waits for as long as the store is at work and room may come of it: compacting will free enough, or versions have been deleted or replaced that no sweep has looked for (`site/src/bytes/retired.rs`). The last close of a file that was deleted before the last sweep is not counted.
**Test.** `tests/defects/bytes/slow-sweep-refuses-save.sh` failed before, and passes now.
**Cost.** In such a store, a save on a full disk may wait for two sweeps. One that has nothing to wait for is refused after a minute, and no longer at once.
