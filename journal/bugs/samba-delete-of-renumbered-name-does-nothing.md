# A delete through Samba does nothing while the name's earlier holder is open
Status: fixed

**How it showed.** Found by a tester of the fixes. It succeeds, and the file stays.
**Cause.** The fix of [samba-pending-delete-removes-renumbered-file](samba-pending-delete-removes-renumbered-file.md) takes such a delete for the old handle's. That fix is kept, since its bug lost a file.
**Fix.** Samba calls `fstat` on the handle that it is closing just before it unlinks, as `strace` showed. So the delete is for whichever version the client examined last. Letting it through whenever the client had the present file open was tried first, and [lost files](samba-pending-delete-takes-open-renumbered-file.md).
**Test.** `tests/defects/saves/samba-delete-of-renumbered-name-does-nothing.sh`.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: The delete works, also with another case, a replaced directory and a renumbering on the mount. It has a regression against e76647d that deletes the wrong drawing (samba-pending-delete-takes-open-renumbered-file).
