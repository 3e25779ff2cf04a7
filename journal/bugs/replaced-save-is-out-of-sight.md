# A site shows neither its own save nor what has replaced it, until that arrives
Status: open

**How it showed.** In kept histories of the simulator with a few steps changed at random, and in no new seed. `OwnSaves` is broken in seven, of which five have a restore.
**Cause.** A file stands in for an incoming backup only in the command that brings that backup (`freeze_files_backed_up`). In the first history the backup came earlier, and the delete took effect when the order changed. In the last, both names that it could have are taken. The others have been read, and not traced.
**Fix.** None has been tried. Nothing leads from a delete to the backup that was made with it, short of reading all that is incoming.
**Test.** `tests/defects/simulated/replaced-save-is-out-of-sight.sh`, which is expected to fail.
**Cost.** None.
