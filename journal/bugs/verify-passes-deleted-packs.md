# `verify` passes packs that have been deleted under a running node
Status: open

**Found by** an independent test of the promises.
**How it showed.** On a vessel's only node, a clean-up deletes the pack files while the node runs. The administrator runs `hawser verify`, which says "no damage" and "Every file is sound", and exits 0. At the next restart the drawing gives EIO, for good. While the node ran it still had every byte, and could have stored them again. In the control nothing is deleted.
**Cause,** by reading. From reading the code. crates/content/src/scrub.rs and packs.rs. The scrub reads through descriptors that the node keeps open, and never looks whether a pack still has its name.
**Fix.** None has been tried.
**Test.** `tests/defects/ledger/verify-passes-deleted-packs.sh`, which is expected to fail.
