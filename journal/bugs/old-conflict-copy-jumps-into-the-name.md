# An old conflict copy can show under the file's name while a newer version is on its way
Status: tried and failed

**Found by** an independent test of a record of clients' calls.
**How it showed.** A model has an old conflict copy beside it. It is saved again, and `hawser wait` returns at skarv, which reads that save. Then programs on two nodes of bergen overlap in the model. Until the winner's bytes have crossed the link, hull.model at skarv is the old conflict copy: a version from before the save that skarv has waited for and read. Whoever edits or deletes hull.model there meanwhile does so to the copy.
**Cause,** by reading. From reading the code. crates/tree/src/local/stale.rs, keep_both and displace: the overtaken version is still a draft, so its whole object is pinned (moved) to the conflict name, and the winner is added as a new object. Record::awaited_places and hold_back in crates/tree/src/shown/record.rs delay such a move only for an incoming fork of the same object, so other sites apply it at once. An older copy that is not pinned then has the place. With none, the name is missing.
**Fix.** 31198078 froze the file that had held the name until the winner landed. It was undone, since that hid other sites' saves of the file for as long as the winner's site was away (`absent-vessels-winner-hides-offices-saves`). Nor did it cover a winner that is kept open, whose entry is logged after the pin. A fix must keep back only the pin.
**Test.** `tests/defects/record/old-conflict-copy-jumps-into-the-name.sh`, which is expected to fail.
