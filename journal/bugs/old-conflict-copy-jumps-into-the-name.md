# An old conflict copy can show under the file's name while a newer version is on its way
Status: fixed

**Found by** an independent test of a record of clients' calls.
**How it showed.** A model has an old conflict copy beside it. It is saved again, and `hawser wait` returns at skarv, which reads that save. Then programs on two nodes of bergen overlap in the model. Until the winner's bytes have crossed the link, hull.model at skarv is the old conflict copy: a version from before the save that skarv has waited for and read. Whoever edits or deletes hull.model there meanwhile does so to the copy.
**Cause.** A version that is overtaken while it is a draft is pinned to its conflict name with its whole object, and the winner is another object. A pin waited only for a fork of the same object.
**Fix.** The file that held the name stays until the save that took it can be shown (`freeze_files_displaced`). That needs the two entries to arrive together, so it does not cover a winner that is kept open for over 2 s after its save.
**Test.** `tests/defects/record/old-conflict-copy-jumps-into-the-name.sh`.
**Cost.** Later changes to the pinned file wait for those bytes too.
