# A restored site repeats a new file that has since been renamed and deleted
Status: fixed

**How it showed.** It is what is left of [restored-site-repeats-renamed-file](restored-site-repeats-renamed-file.md). The file is back under its first name. Nothing is lost.
**Cause.** A repeat follows its original only to a living name. Whoever deleted the original may have seen both names, and meant to keep the other. Nothing in a delete says whether they had.
**Fix.** Now a delete does. The repeat names its original (`RepeatOf`), and whoever deletes that while being shown the repeat keeps the repeat, as with the sides of a conflict (`tree/src/local/originals.rs`).
The restored site can then delete a repeat whose original is gone, since that delete gives way to a `Keep` in either order.
Timestamps could not tell instead: they are logical, and a restored site's are too low. One id for both would need [new rules](../old-disks.md#a-repeat-follows-its-original).
**Cost.** One seek for each delete. Below level 5 the repeat still stays.
**Test.** `tests/defects/recovery/restored-site-repeats-file-renamed-and-deleted.sh`, and for a deleter who saw both, the simulator's `backups.rs`.
