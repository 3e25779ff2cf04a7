# `verify` reads what the kernel has cached, and so passes a bad sector
Status: open

**Found by** an independent test of the promises.
**How it showed.** A sector of a vessel's only disk goes bad, under a drawing that was saved today. The administrator runs `hawser verify`, which says "no damage" and "Every file is sound", and exits 0. After the next power cut the drawing gives EIO. Until then the right bytes were in memory, and could have been stored again. In the control no sector goes bad.
**Cause,** by reading. From reading the code. crates/content/src/scrub.rs. The scrub makes ordinary reads, so the kernel answers from its cache for every pack that has been written or read lately. Tests damage packs through the file system, which changes that cache too. This script damages the device.
**Fix.** None has been tried.
**Test.** `tests/defects/ledger/verify-reads-the-cache-not-the-disk.sh`, which is expected to fail.
