# `verify` reads what the kernel has cached, and so passes a bad sector
Status: fixed

**Found by** an independent test of the promises.
**How it showed.** A sector of a vessel's only disk goes bad, under a drawing that was saved today. The administrator runs `hawser verify`, which says "no damage" and "Every file is sound", and exits 0. After the next power cut the drawing gives EIO. Until then the right bytes were in memory, and could have been stored again. In the control no sector goes bad.
**Cause,** by reading. From reading the code. crates/content/src/scrub.rs. The scrub makes ordinary reads, so the kernel answers from its cache for every pack that has been written or read lately. Tests damage packs through the file system, which changes that cache too. This script damages the device.
**Fix.** The scrub rereads each doubtful record by its pack's name, past the cache, also after a read error. If the disk lacks a blob that memory still has, it closes the pack, stores the blob again, syncs, and counts it as damaged and repaired.
**Test.** `tests/defects/ledger/verify-reads-the-cache-not-the-disk.sh`.
**Cost.** One more read for each pack and each doubtful record, and one more copy in memory of what a scrub reads.
