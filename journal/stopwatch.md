# Whose two seconds

## The problem

Two seconds decide whether a rename is [a save](identity.md), and whether two calls are [one change](drafts.md). They were measured by the site's clock, which stands
still while the whole site does, and by the mount's real time. Both erred, in opposite directions.

**Too fast for a slow node.** We ran the 18 failed seeds of a campaign again with each fleet on four saturated cores, where one call took 0.4 to 0.9 s.
Four seeds lost six saves between them, and in ten a document was missing at other sites for a while. In each case that we looked at, a save by replacement of that document had taken
2.2 s or more, though under 2 s between its renames. The temporary file was no longer new when it got the name. So the drawing had *moved* to `plan.bak` or `~WRL0001.tmp`, taking other
sites' edits along, and the program then deleted it. No stale editor was noticed either, since that is asked only of a save. In two of the ten the node had been paused for over 10 s during the save.

**Too slow for a finished save.** A temporary file that has reached the log vacates its name like any other, so the finished save waited 2 s for that name to be refilled. If the
leader changed meanwhile, a delete 2.5 s later joined that draft. The save never reached the log, and `restore` brought back the one before (700501, 1700000027).

## Options

| Option | Why not |
|---|---|
| One better clock | A node that was paused cannot know whether its program waited or slept. A save must be taken to have been quick, and a later delete to have been late. |
| A longer window | People renumber files 2.7 s after making them |
| The process that wrote the file may rename it at any time | A script that makes sheets and renumbers them is one process, and `cp a tmp; mv tmp b` is two |
| Stop the site's clock while any node that has called lately is silent | One dead node would hold up every other node's new files and deletes for 10 s |
| Seal a finished save when a later call touches it | Sealing lets other sites' changes through, so the call could hit a file that its caller has not seen |
| Subtract all the time in which the node has a call waiting | A busy node always has one, and its files would be new for ever |
| **A stopwatch on each node, and no long wait for a finished save** | Chosen |

## How it works

- Each node times one of its requests to the site after another. None counts for more than 100 ms, nor does a gap between two (`site/src/stopwatch.rs`).
  The mount measures from close to rename with that, less the renaming thread's own last 64 waits. The stopwatch alone was not enough: two more seeds on four cores
  failed as before, with saves of 3 to 3.5 s. My reading is that a node without a lease asks the leader about each directory of a path, and no one such wait is long.
- Each order carries the reading. A vacated name waits for the site's 2 s and for 1 s of its node's (`tree/src/local/stall.rs`). After 5 s the node is taken for dead.
  A rename to a backup's name is then sealed as a delete and a new file, as after a cold start, so that other sites' edits keep the real name.
- A finished save waits 250 ms, unless some other file's name is vacant too. The site's clock counts that much of any stall, so no stall can join it to a later call.
  The leader used to put time on only one batch in flight, which let a delete pass a tick that was stuck on its disk. Every batch may now carry time.
- A node that is taken for dead loses the files that it has only created. If it comes back and saves one, that is new again; it used not to be (2100000001).
- A stale editor needs no clock. If it has deleted a version that it has not seen, or renamed it to a backup's name, its user's own file that takes the name is a save however old it is.

Seeds 44 and 45 of that campaign then ran on four cores with 67 saves by replacement of over 2.8 s between them, and no document was lost or missing.

## Costs, and what is left

- On a node whose calls take 500 ms, a file stays new for about 10 s, and a renumbering within that time is taken for a save.
- The 5 s are a compromise with `hawser restore` and `history`, which wait for drafts. A node that stalls for longer between a *stale* editor's two renames still lets that editor
  delete the version that it had not seen, which is then only in the history.
- A program that itself lets over 2 s pass still makes a move, but [no edit follows it to a backup's name](bugs/slow-program-sends-edit-to-backup.md).
- After a true `mv b a`, a site that lacks the bytes of `b` shows nothing under `a` until they land. Keeping the old file in sight there would also have hidden these bugs from readers.
- The simulator's seeds have no stopwatches. `sim/tests/all/stalls.rs` and a fleet test with a paused node cover them.
