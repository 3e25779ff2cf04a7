# Closing a conflict record gave the file's name to a locked copy
Status: open

**How it showed.** In kept histories of the simulator with a few steps changed at random, and in no new seed. `Posix` is broken.
**Cause.** Not traced. The file was frozen for the lock, and after the call it ranks as the log has it.
**Fix.** None has been tried.
**Test.** `tests/defects/simulated/dismissing-renames-locked-copy.sh`, which is expected to fail.
**Cost.** None.
