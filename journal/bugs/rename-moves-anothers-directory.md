# A rename could give another user's directory a new parent
Status: fixed

**How it showed.** The review of [sticky-bit-ignored-across-nodes](sticky-bit-ignored-across-nodes.md) saw it in 2 of 40 races between two nodes. Linux asks for the right to write such a directory.
**Cause.** The kernel checks the directory that its lookup found, and the site moved whatever had the name by then.
**Fix.** A rename tells the site which directories the kernel has checked (`Order::Move`). If it would take any other, of another user, to a new parent, the kernel is told to look the names up again.
**Test.** `tests/defects/access/rename-moves-anothers-directory.sh` failed before and passes now.
**Cost.** If that happens twice running, the call fails with `ESTALE`. The site log has one more kind of order.
**Review.** Run: 1,400 moves raced against exchanges on another node and lookups on the same, and none took the other user's directory. Allowed moves and exchanges of such a directory, from two nodes in turn,
never failed. A tree that ignores case was not run.
