# A wait ends before a strayed edit has its copy, and the checker called that copy stuck
Status: fixed

**Found by** CI: `random_calls_at_three_sites_upset_nothing` failed by chance. `Convergence`: a conflict copy "is still not committed".
**How it showed.** Only the vessel called the copy tentative. Both offices called it committed, all digests were equal, and two seconds later the vessel had no tentative entry.
The copy had the bytes of an office's edit that had followed a move, and its record named the vessel. So it was the copy that a mover makes of [a strayed edit](../unread-work.md).
**Cause.** That copy is a new change, which the mover logs only once the edit has landed there. After a heal, that is as `hawser wait` ends, long after every mark was taken.
The lab then waits for equal digests, and those are equal half a round trip before the vessel hears of the commit. The survey fell into that gap. There were two faults:

- The wait could end up to 250 ms before the copy was made. A script that then looked for the edit, or listed the conflicts, missed it. The fleet could also seem settled before the copy existed, and be surveyed as it spread.
- The checker demanded that a change be committed which no wait had been asked about.

**A wrong guess.** That the copy had lost its commit for good, as in `renaming-original-takes-copys-commit-back`. The other sites' answers rule that out.

| Option | Why not |
|---|---|
| Every wait takes a second round of marks | It doubles each wait on a slow link, and a third site still cannot know when the mover has the bytes |
| The wait also lasts until this site's copies are committed | It closes the gap only at the mover. A third site may show the copy before it hears of the commit |
| The lab settles twice, or until nothing is tentative | That would hide a wait that ends before a user's save is committed |

**Fix.** A wait has the copies made that are due, before it ends (`site/src/strays.rs`). The survey judges a tentative conflict copy after one wait that began after it saw the copy: see [the change](../test-changes.md#a-copy-that-is-made-while-the-fleet-settles).
**Cost.** One scan of a list that is nearly always empty, for each wait.
**Test.** `tests/defects/between-sites/wait-ends-before-strayed-edits-copy.sh`, and `fleets::a_copy_that_is_made_while_the_fleet_settles_ends_committed`, on a link of two seconds. Before the fix that gave the very failure of CI in about half of its runs, once with differing trees too. With only the product mended it still did.
