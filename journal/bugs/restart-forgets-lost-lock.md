# After a restart, a program that had lost its lock could save
Status: fixed

**How it showed.** It opened the register by name on the new mount, and overwrote the line of the lock's next holder.
**Cause.** A node knew its programs' locks only in memory.
**Fix.** The site remembers the locks that it has released. A node that starts looks in `/proc` for their holders, by the descriptors that they have on the old mount, and [stops them](../locks.md#a-lost-lock-stops-a-program) until they close those.
**Test.** `tests/defects/locks/restart-forgets-lost-lock.sh`, which failed before and passes now.
**Cost.** A program that had a lock when its node was restarted can save nothing on the mount until it closes that file. The service looks before it gives up root, and needs two more capabilities until then. A node that is started by another user sees only that user's programs. An unsaved `O_EXCL` file does not count across a restart, where its save fails anyway. One more kind of row, and a new data format.
