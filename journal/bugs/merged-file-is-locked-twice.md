# Two programs both got an exclusive lock on a merged file
Status: fixed

**How it showed.** Found by a tester of the fixes. One had opened the file before it merged with an equal one, and the other after. One of their two updates was lost.
**Cause.** The merged file takes the lesser of the two inode numbers, the earlier descriptor keeps the greater, and locks go by number.
**Fix.** A lock through the old number also counts for the new one, as it does for a replaced file (`successor` in `site/src/locks/table.rs`).
**Test.** `tests/defects/locks/merged-file-is-locked-twice.sh` showed it before, and holds now. It also requires that the second program then gets the lock, and sees the first one's update.
**Cost.** Each first lock looks its file up. Not measured.
**Review.** By a tester, of the fix as it then was: Held for fcntl across nodes with the new number locked first, and for flock and fcntl locks taken before the merge. One process's unlock through the new number does not end its fcntl lock through the old one, which errs on the safe side.
**Review.** By a tester, of the fix as it then was: Stricter than the original, by reading. Two exclusive locks at once still fail it, and it now also demands that the second gets the lock after the close and that the count is 2.
