# A version that nobody wrote is still its original

## The problem

So that two sites' changes to a shapefile give two whole layers, an entry that saves one part saves them all. Those second saves passed for a user's.
Testers showed that they opened withheld rows, took names from committed edits, and took `committed` back. A rename to a backup's name also makes a new file of old bytes, and lost another site's `chmod`.

## The rule

At level 6 the log says that a version is only *carried*.

| Of a carried version | How |
|---|---|
| Its readers are its original's | `SameAs` copies the original's concealment. A later `Conceal` of the original reaches it. Whoever carried it does not count as having passed a barrier |
| It is committed if its original is | `is_ashore` walks back. One that has claimed its name does not |
| It claims no name by itself | `InLayer` now keeps parts apart without a `Claim`. All parts claim if a save of one would |
| A stale save carries the parts that it was read with | As forks in the same entry, which are not landed by it |
| A backup is closed with its original | `BackedUp` has the rights that the renamer saw. The primary narrows the backup when the original's differ, and leaves it to its owner if the original has been moved behind a barrier. A site that has seen the rename says `Besides`, since timestamps cannot tell its changes from concurrent ones |

At any level an index saves no other part, and `--keep both` names a layer's parts after its save.

## Options

These were weighed by reading, and have no numbers.

| Option | Why not |
|---|---|
| Exempt only indexes | It passes five scripts. Three new ones, with an edit of the shapes, show the same holes |
| Give the carried version its original's author | A copy is named after its author, so the parts of one copy would get different stems |
| Let a carried save log a plain `Conceal` | Two sites that only edit the shapes in a closed folder would conceal each other's table for good. So `SameAs` has its own barriers, which reach no carried version |
| Let `Conceal` reach every carried version with those bytes | Deleting a copy would withhold the original's equal parts |
| Put a stale save's earlier parts into its draft | A draft is shown at once, and the tree cannot tell whether a full disk has dropped those bytes |
| Have the backup follow every change of rights | The primary would then repeat, as root, a widening that a thief or a former owner had logged |
| Make the rename a true move | Saves by slow programs would go to the backup |

## What it does not do

- Below level 6 carried parts still claim, and a cleaning that the carrier has not heard of does not reach them. A part that it withholds is left out.
- A stale save finds no parts that have been forgotten, or that its own site has changed since. Nor does it if the part that it writes is as it was read, or if its last save is the conflict copy.
- If two sites have both carried a table, a third change that cleans one of the two does not conceal the other.
- The backup that a *save* leaves beside the new version is not closed by another site's `chmod`.
- A backup is closed only once the primary has both changes.
- A carried part stays committed when another site's edit has replaced its original, as the original would. A new primary may never have had those bytes. Seeds 9007199254743646 and 9007199254744385 break `NeverEarly` so, of 3,000 with units.
  To call it tentative then would break `CommitIsFinal` instead, far more often.
  Seed 9007199254741415 does break that: the original is moved and deleted ashore, and the carried part becomes a tentative copy.
