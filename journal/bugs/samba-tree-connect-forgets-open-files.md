# A second connection to the share made the node forget what a client had open
Status: fixed

**How it showed.** Found by a tester of the clients. After it, a preview counted as the editor's read, and the editor replaced another site's version with no copy.
**Cause.** Samba forks to run the share's `root preexec`, and the child's closes were taken for the client's.
**Fix.** Only the client's own close, or the handle's release, ends the record (`close_by` in `fs/src/handles.rs`).
**Test.** `tests/defects/saves/samba-tree-connect-forgets-open-files.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: The test is as strict as the original, fails on the older build and holds on the new. I read the fix and saw no fault in it.
