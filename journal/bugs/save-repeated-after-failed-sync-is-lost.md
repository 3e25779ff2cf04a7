# A save that was repeated after a failed sync was confirmed, and never reached the disk
Status: fixed

**How it showed.** A save failed with `EIO`. After a restart the same save succeeded, and after a reboot the file could not be read.

**Cause.** Linux keeps the pages of a failed sync and marks them clean. The next start indexed the pack's records from that cache, so the
second save found a sound copy and wrote nothing.

**Fix.** A pack is scanned only after its cached pages have been dropped, so only what the disk has is indexed. Logs and journals, which
must not get holes, are written anew instead: see [failed-journal-sync-is-forgotten](failed-journal-sync-is-forgotten.md). Both are in
`reserve/src/cache.rs`.

**Test.** `tests/defects/nodes/save-repeated-after-failed-sync-is-lost.sh` failed before and passes now.

**Cost.** A start reads the unindexed end of the packs from the disk, and compaction reads its pack from the disk.

**Review.** An independent review ran one variant, with a kill in place of the first stop, and a power cut with no stop or flush before it. It held. The code was not read.
