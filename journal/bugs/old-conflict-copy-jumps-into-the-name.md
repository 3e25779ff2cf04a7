# An old conflict copy can show under the file's name while a newer version is on its way
Status: fixed

**Found by** an independent test of a record of clients' calls.
**How it showed.** A model has an old conflict copy beside it. It is saved again, and `hawser wait` returns at skarv, which reads that save. Then programs on two nodes of bergen overlap in the model. Until the winner's bytes have crossed the link, hull.model at skarv is the old conflict copy: a version from before the save that skarv has waited for and read. Whoever edits or deletes hull.model there meanwhile does so to the copy.
**Cause.** The overtaken version was still a draft, so its file was pinned to the conflict name, and the winner was a new file. Other sites applied the pin at once, and had the winner only with its bytes.
**Fix.** A file that has only been saved where it was is not pinned when it loses the name (`awaits_rank` in `tree/src/local/claim.rs`). It gives up its claim, and is a copy as if it had been logged a moment earlier. Other sites show it under the name until the winner lands.
**Wrong at first.** 31198078 froze the file at the other sites instead, which hid their saves of it (`absent-vessels-winner-hides-offices-saves`).
**Test.** `tests/defects/record/old-conflict-copy-jumps-into-the-name.sh`.
**Limit.** It is still pinned if it is saved again as a copy, or is logged on another day than it was saved, since its name has the date. By reading, the name can then be vacated early.
