# A file that a move revives is tentative again, if a full primary has dropped its bytes
Status: fixed

**How it showed.** Simulator seeds 910006141 and 910017364, `CommitIsFinal`.
**Cause.** The primary deletes a committed file, and its full disk gives up the bytes (`Dropped`). A concurrent move revives the file. A site that has the move before the delete never sees the file go.
As a rule the move shows, and makes the file tentative as any change does. In the first seed it was moved there and back. In the second, the site still shows it at its old place, apparently while a fork is on its way.
So the same version at the same place goes from committed to tentative. That answer is true: the primary lacks the bytes, and this site may have the only copy. It breaks P15 in order to keep P14.
**Options.**

| Option | Verdict |
|---|---|
| Go on saying `committed` | It would pass the simulator, which asks only whether the primary has ever had the bytes. It is false, and could cost the last copy |
| Excuse `Dropped` in the check, as `Missing` is for an heir | It widens a check. It needs P15 to be reworded first |
| A full primary keeps deleted files until every site has acknowledged | With a vessel away, deleting would make no room |
| A file with a tentative move of this site's is tentative | It closes the first seed only |
| That, and other sites let the delete show until the primary has the bytes again | It keeps both promises, for a wait. It changes what a site shows, and the reference. Those sites must still offer the bytes |

**Choice.** The last. The first gives a wrong answer and the second hides one. The third would refuse the primary's saves for as long as any vessel is away, whatever is deleted there, where the design has deleting make room.

**A wrong guess.** It was to be built by holding the move. But a site may admit the move, for good, before it hears of the delete, and the first seed fails at the move's own author.
Hiding the version at every place would empty a name that it had been moved over.

**Fix.** When a version that the primary has let go of turns out to be alive, it is *withdrawn* from the one place where this site may have called it committed (`tree/src/shown/withdrawn.rs`). `Stored` ends that.
An heir never fetches deleted files, which has the same result. So its `Missing` of a revived version is now followed by `Lapsed`, which tells that from a takeover or a bad disk.
The reference lets a site withdraw only such a version, and only from a place at which it has just shown it. `CommitIsFinal` had an excuse for every revived file that an heir lacked, and keeps it only for what is left.

**What is left.** A lock or a draft keeps the file in sight, and it is then tentative again. To hide it would take it from under a program, and to call it committed would be false. `simulated-locked-file-loses-commit-on-full-primary` shows that. Below level 5 nothing is withdrawn.
So does a site's own `Keep`, as in `tools/sim/tests/open/a-delete-keeps-a-side-that-a-full-primary-has-dropped.ron`.
No answer at that site can keep both P14 and P15, since the primary has let go before it could hear of the lock. Only the third option would end it, and that stops a full primary for as long as a vessel is away.

**Test.** This script, `simulated-swap-takes-commit-back-on-full-primary`, and the simulator's `withdrawals.rs`.
