# `restore` of a folder leaves out, in silence, a file that was moved in just before its delete
Status: open

**Found by** an independent test of the promises.
**How it showed.** A tidying script moves an old drawing into `attic`, and then removes `attic`. That was a mistake. `hawser restore attic` exits 0 and names nothing as left out, but the drawing is not back, and `restore attic/hull.dwg` says that there is no such file. The history has it only under the path that it had before the move. In the control the script pauses for four seconds between the two steps.
**Cause,** by reading. From reading the code. crates/tree/src/local/draft.rs and sketch.rs. A move waits for two seconds as a draft, and with a delete that collapses to a delete at the old place.
**Fix.** None has been tried.
**Test.** `tests/defects/ledger/restore-leaves-out-file-just-moved-in.sh`, which is expected to fail.
