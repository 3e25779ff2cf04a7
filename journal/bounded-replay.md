# Redoing less of a long queue

## The problem

[Replay](replay.md) folded a file's whole queue for each command with a commit that did not commute, and all moves of directories for each command that moved a crossed one.
Both are the product of the two logs: [a busy file](bugs/busy-file-makes-return-quadratic.md), and [crossed moves](bugs/crossed-folder-moves-make-return-quadratic.md).

## Files

| Option | Verdict |
|---|---|
| Teach the marks that one more operation commutes | Done for records, since it needs no level. Alone it mends the script and not the class: a `chmod` at either end brings the fold back |
| Let a stale file lag until as many commits have come as its queue is long | Bounds every mixture. But the site would show what no order of its log gives, and local saves would be made on that. Not built |
| Gather batches until they are as long as the queue | The command that takes them in has no bound. Not built |
| Stop a fold once the rest would come out as before | Built, as build systems cut off a rebuild whose input has not changed |

A *tail* is a run of operations of which each names the newest version of a branch. Such an operation reads no old version and no other branch, so the run is a function of those branches alone.
The base keeps their state before the run. A fold that arrives there with equal branches takes their ends from what is shown. This asks nothing about the commit that caused the fold.

A rehearsal never skips. It keeps its progress and throws away its batch's rows, so a skipped operation of that batch might never have its old version written.

## Directories

| Option | Verdict |
|---|---|
| Fold only the moves that are connected by what they have read | One renamed top folder connects them all |
| Index each directory's readers, and its parent after each move | Exact, but new rows that a rehearsal would have to keep apart |
| Fold the directories above the disturbed ones | Built. Nothing is stored |

A move asks one thing of others: whether its target is inside what it moves. Take the set of the disturbed directories, closed under "was ever the parent of, or the target of a move of", in the old order and the new.
A walk that enters this set never leaves it. So a directory outside it is met by its own walk before that, or never, and its moves come out as they did.

## Measured

The rows that the vessel reads in `tools/sim/tests/all/returns.rs`, for 200 changes at each site and for 2,000. Now each case grows at most twelve times.

| Before | 200 | 2,000 |
|---|---|---|
| Both rewrite a file | 5,123 | 341,460 |
| And change its mode each time | 11,939 | 938,672 |
| Both move folders into each other | 39,731 | 2,564,726 |

With 4,000 crossed pairs on a real fleet, the vessel's processor time fell only from 7.9 s to 5.5 s, in one run each on a loaded machine, and shore's is 0.8 s. So that script still fails its comparison of the two.
It is linear, though: 1.8 s for 1,200 pairs, and 15.4 s for 12,000. Folds are now a few percent of the profile. Aboard, 8,000 folders really move and ashore none does, and about half of the time goes to having the kernel move them (`fs/src/fuse/moves.rs`).

To try the tails harder, 900 seeds ran with one begun at every operation. Folds skipped 723 of them, 603 folded only the directories above, and all equalled the reference.

## What still takes the product of the two logs

- Commits that really change every tentative version, such as thousands of changes of mode or renames ashore, of a file that only the vessel saves. Each old version keeps its own attributes and parent.
- Thousands of operations aboard on a version that has been superseded ashore, with no save aboard between them.
- One directory that is moved thousands of times aboard, above thousands that are moved ashore.
- A command that is rehearsed for another reason, and an adopted state, fold as before.
