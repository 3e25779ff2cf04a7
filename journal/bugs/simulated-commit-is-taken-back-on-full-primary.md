# A file that a move revives is tentative again, if a full primary has dropped its bytes
Status: open

**How it showed.** Simulator seeds 910006141 and 910017364, `CommitIsFinal`.
**Cause.** The primary deletes a committed file, and its full disk gives up the bytes (`Dropped`). A concurrent move revives the file. A site that has the move before the delete never sees the file go.
As a rule the move shows, and makes the file tentative as any change does. In the first seed it was moved there and back. In the second, the site still shows it at its old place, apparently while a fork is on its way.
So the same version at the same place goes from committed to tentative. That answer is true: the primary lacks the bytes, and this site may have the only copy. It breaks P15 in order to keep P14.
**Options.** None has been built yet.

| Option | Verdict |
|---|---|
| Go on saying `committed` | It would pass the simulator, which asks only whether the primary has ever had the bytes. It is false, and could cost the last copy |
| Excuse `Dropped` in the check, as `Missing` is for an heir | It widens a check. It needs P15 to be reworded first |
| A full primary keeps deleted files until every site has acknowledged | With a vessel away, deleting would make no room |
| A file with a tentative move of this site's is tentative | It closes the first seed only |
| That, and other sites let the delete show until the primary has the bytes again | It keeps both promises, for a wait. It changes what a site shows, and the reference. Those sites must still offer the bytes |

**Choice.** The last. The first gives a wrong answer and the second hides one. The third would refuse the primary's saves for as long as any vessel is away, whatever is deleted there, where the design has deleting make room.
The fourth alone would close one seed and leave third sites as they are. The last is a case of holding an entry back: the move that revives a dropped version waits, at every site but its author's, for the primary's `Stored`.
It should be built on that mechanism, and not as one more exception to which faces are shown.

**Test.** This script and `simulated-swap-takes-commit-back-on-full-primary`, which are expected to fail.
