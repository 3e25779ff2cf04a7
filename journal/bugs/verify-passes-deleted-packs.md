# `verify` passes packs that have been deleted under a running node
Status: fixed

**Found by** an independent test of the promises.
**How it showed.** On a vessel's only node, a clean-up deletes the pack files while the node runs. The administrator runs `hawser verify`, which says "no damage" and "Every file is sound", and exits 0. At the next restart the drawing gives EIO, for good. While the node ran it still had every byte, and could have stored them again. In the control nothing is deleted.
**Cause,** by reading. From reading the code. crates/content/src/scrub.rs and packs.rs. The scrub reads through descriptors that the node keeps open, and never looks whether a pack still has its name.
**Fix.** The scrub rereads each doubtful record by its pack's name, past the cache, also after a read error. If the disk lacks a blob that memory still has, it closes the pack, stores the blob again, syncs, and counts it as damaged and repaired.
**Test.** `tests/defects/ledger/verify-passes-deleted-packs.sh`.
**Cost.** One more read for each pack and each doubtful record, and one more copy in memory of what a scrub reads.
