# After a restart, an editor's save replaced a conflict copy that it was not made from
Status: fixed

**How it showed.** In [the audit's seed 223](../audit.md#while-the-bugs-were-being-fixed). The vessel's editor saved A, which became a copy. It read an office's version, and saved B. Its node
lost power, and it saved C from B. At the end A was in no file, and B, which C should have replaced, was still a copy.
**Cause.** So C was taken to be made from A. The table of editors was then in the data directory and never synced, and the audit's power cut leaves programs running, so the node must have come back
with an older table. A save replaces the copy that its basis has become. The table is now under `/run`, but can still lack its end: a thread writes it later, and a node that is not root keeps it on its own disk.
**Fix.** A basis that was read back from that file is marked as possibly outdated (`Basis::may_be_outdated`), and such a save replaces no copy.
**Test.** `tests/defects/saves/restarted-node-lets-editor-replace-its-copy.sh` puts an older table back by hand. It failed before, and passes.
`stalls::an_editor_whose_last_reading_may_be_forgotten_replaces_no_copy` is in the simulator.
**Cost.** An editor that is in a conflict when its node restarts can leave one more copy. The data format and the version of records were raised.
