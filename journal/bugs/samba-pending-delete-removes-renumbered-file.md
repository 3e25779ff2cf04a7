# A pending delete through Samba removed another drawing that had taken the name
Status: fixed

**How it showed.** Found by a tester of the clients. Another site renumbered two drawings while a viewer kept a deleted one open. At its close the wrong one went.
**Cause.** The open file counted as displaced only if it was gone or was a copy.
**Fix.** It also does if another node or site has moved it (`deletes_earlier_version` in `fs/src/samba.rs`).
**Test.** `tests/defects/saves/samba-pending-delete-removes-renumbered-file.sh` showed it before, and holds now.
**Cost.** [A delete that is meant may do nothing](samba-delete-of-renumbered-name-does-nothing.md).
**Review.** By a tester, of the fix as it then was: The test is as strict as the original, fails on the older build and holds on the new. The fix misses a renumbering on the same node's mount (samba-pending-delete-after-renumbering-on-the-mount), and its cost is a wrong answer (samba-delete-of-renumbered-name-does-nothing).
