# A program that had lost its lock went on saving other files
Status: fixed

**How it showed.** It overwrote the line that the lock's next holder had saved.
**Cause.** Only saves to the locked file itself were fenced.
**Fix.** Every change by the program, and by those that it has started, is refused until it gives the lock up. See [A lost lock stops a program](../locks.md#a-lost-lock-stops-a-program).
**Test.** `tests/defects/locks/lock-file-holder-saves-after-losing-lock.sh`, which failed before and passes now. In Rust: `lost_locks::a_lost_lock_stops_its_program_and_its_children_everywhere_and_nobody_else_until_it_is_given_up` and `lost_locks::writes_that_were_staged_under_a_lost_lock_are_not_saved_after_it_is_given_up`.
**Cost.** Such a program can save nothing on the mount until it unlocks or closes that file. The site log's orders and rows changed, and the data format with them.
**Review of the tests.** An independent review sent the checker's new excuse for `EIO` back, since one failed close excused every later call. As narrowed, it covers only a process that holds a lock on a node that was stranded, and was accepted.
**Review.** An independent review tried a mapping that another program also had, dirty pages synced after the unlock, a lock opened by a thread and taken by `flock(1)`, `fallocate`,
`truncate` and `utimes`, which held. An open-file-description lock that a child had taken did not stop its parent, which has been mended since.
