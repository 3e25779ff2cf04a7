# An `O_EXCL` lock file vanished with its paused node, and came back
Status: fixed

**How it showed.** Another program took the lock and saved; the first then overwrote that, with no error.
**Cause.** A silent node's unsaved new files are dropped, and their first saves bring them back. Nothing noticed that the name had been another's meanwhile.
**Fix.** The site remembers the dropped names. Once one is taken, the program that made it with `O_EXCL` has lost a lock. See [A lost lock stops a program](../locks.md#a-lost-lock-stops-a-program).
**Test.** `tests/defects/locks/pause-removes-exclusive-lock-file.sh`, which failed before and passes now. In Rust: `lost_locks::an_exclusive_file_is_a_lock_that_is_lost_only_once_its_name_is_taken`.
**Cost.** `cp` and `tar` use `O_EXCL` too. If their node is given up and the name is taken meanwhile, they now get `EIO` where they left a conflict copy.
**Review.** An independent review ran one variant, in which the holder writes before the pause and renames before it closes. Its rename failed with `ENOENT`, and the other's line stayed.
