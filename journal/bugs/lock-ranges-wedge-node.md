# Locking many ranges on a full disk stopped the node
Status: fixed

**How it showed.** A user filled a disk of 768 MB, and locked 2,000 ranges of a file, three times over. The node stopped applying its log, and root could delete nothing.
**Cause.** Each change writes all of the file's ranges again. The rows' journal is dropped only after 64 MB, which is more than the reserve of a small disk.
**Fix.** Where a user holds over 64 ranges of a file, a change comes out of their allowance. Giving all of one's ranges up is always allowed. Fewer ranges are not
counted, so that databases stay readable; by reading, some 100,000 such locks could still spend a reserve of under 64 MB.
**Test.** `tests/defects/wrong-answers/lock-ranges-wedge-node.sh` failed before and passes now.
**Cost.** On a full disk such a program gets `ENOLCK`.

**Review.** An independent review only read it, and found nothing. Closing the file gives up all ranges, which is always allowed.
