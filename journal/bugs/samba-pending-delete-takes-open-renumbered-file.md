# A pending delete through Samba removed a renumbered drawing that the viewer had just opened
Status: fixed

**How it showed.** Found by a tester of the fixes. Nobody had deleted that drawing.
**Cause.** The attempt at [samba-delete-of-renumbered-name-does-nothing](samba-delete-of-renumbered-name-does-nothing.md) let the delete through if the client had the present file open.
**Fix.** That attempt is undone.
**Test.** `tests/defects/saves/samba-pending-delete-takes-open-renumbered-file.sh` showed it before, and holds now.
**Cost.** That bug is open again.
**Review.** By a tester, of the fix as it then was: Read the fixes and ran their tests, which hold. No variants were run.
