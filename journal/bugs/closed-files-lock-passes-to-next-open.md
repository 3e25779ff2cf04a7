# A closed file's lock passed to the next open
Status: fixed

**How it showed.** Found by a tester of the clients. A program took an open-file-description lock, closed the file, opened it again and locked another range. The first range stayed locked.
**Cause.** The kernel names such a lock's owner by an address, which the next open gets. The new lock took the owner over before the old handle's release had given its locks up.
**Fix.** A lock whose owner last locked through another handle, which has been closed since, waits for that handle's release (`outwait_namesake` in `fs/src/locks.rs`).
**Test.** `tests/defects/locks/closed-files-lock-passes-to-next-open.sh` showed it before, and holds now.
**Cost.** A process that locks through two descriptors waits 0.5 s if a child has closed the first in between. A release that the kernel holds back for longer than that would still be missed.
**Review.** By a tester, of the fix as it then was: Ran about 1,100 rounds of lock, close, reopen and lock in four threads, with writes and duplicates, watched from a second node. No lock was stuck or lost.
