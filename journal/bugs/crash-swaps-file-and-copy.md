# After a crash in a stale editor's save, a file and its copy change places
Status: open

**How it showed.** In a kept history of the simulator with a few steps changed at random, and in no new seed. `Posix` is broken.
**Cause.** Not traced. The unfinished save had taken the place of the editor's own copy, which the crash puts back under the real name.
**Fix.** None has been tried.
**Test.** `tests/defects/simulated/crash-swaps-file-and-copy.sh`, which is expected to fail.
**Cost.** None.
