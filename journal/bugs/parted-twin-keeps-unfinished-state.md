# A merged file that parts while it is being written leaves an unfinished state in the other file
Status: open

**How it showed.** In kept histories of the simulator with a few steps changed at random, and in no new seed. `NoHalfWritten` is broken. After an `fsync` the other file also stays held.
**Cause.** A save to merged files goes to each, under one hold. A directory's move parts them without touching either, and later saves reach only the one that has the handle's number.
**Fix.** None has been tried. The next save could put the other file back as it was, or write to it too. Either way a call on one file changes another, which the check of POSIX forbids.
**Test.** `tests/defects/simulated/parted-twin-keeps-unfinished-state.sh`, which is expected to fail.
**Cost.** None.
