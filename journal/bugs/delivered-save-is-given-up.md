# A save was given up after it had been delivered
Status: fixed

**How it showed.** A vessel was reset while the primary was away. It and an office said that they lacked an announced save, which the old disk then delivered to that office.
The primary returned, lacked it too, and the save was deleted everywhere. Found by a tester of the operator's tools.
**Cause.** A site never took back its word that it lacked a version.
**Fix.** It does when the bytes land. That alone would leave a race for delivered bytes, since every member may have spoken by then. So the receiver saves those again as a
new version, which survives a giving-up that had not seen it. It does so too if the save was given up while its bytes were being delivered.
**Test.** `tests/defects/recovery/delivered-save-is-given-up.sh` failed in two runs of three before, since site ids are random, and passes now.
**Cost.** A new command in the site log. Such a file has one more version in its history, by the receiving site. These files land one command each.
**Review.** By a tester, of the fix as it then was: The fix has a regression, undoing a later delete or edit (delivered-save-undoes-later-delete), and a retraction still loses its race once the supplier is retired (relayed-save-is-given-up-behind-cut).
