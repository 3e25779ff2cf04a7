# A paused node grants a lock that another node holds
Status: fixed

**Found by** a tester, who paused a node between each two of SQLite's steps of locking.
**How it showed.** The node was paused for over 10 s just after step 1 or step 5, and a program on another node took the write lock meanwhile. Once the node ran again, step 2 or step 6 succeeded.
Before [spare ranges](../rounds-of-a-commit.md) it failed with `EAGAIN`. The program counts as one that has lost its lock, so its reads and writes then failed, and nothing was lost.
**Cause.** `take` in `site/src/locks/spare.rs` grants a spare range from what the node believes that the table has. It waits for a fresh view, but does not look at it.
**Fix.** The short cut looks at the fresh view, and asks the site if another owner is in the way.
**Test.** `tests/defects/locks/paused-node-grants-lock-that-another-holds.sh`.
