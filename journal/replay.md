# Rollback and replay

## The problem

A vessel returns with 200,000 tentative operations, and a million commits go in front of them. They arrive in about 4,000
batches. Undoing and redoing everything for each is 800 million steps, and the site must answer calls meanwhile.

## The design

Each operation changes one object ([conflict-rules.md](conflict-rules.md)). So an object with tentative operations keeps
its committed state and their queue, and only objects that a batch disturbs are folded again.

The starting design kept the committed tree on disk with the tentative effects above it. We turned that over: the main
table is what is *shown*, and the committed state is kept aside for the few objects where it differs. A read is then one
lookup and a listing one scan, and a restart has nothing to rebuild. A batch is one transaction, so no reader sees a
rollback.

Rebuilding beside the live view and switching has not been built, so we have no figure for it.

## Measurements

    target/release/hawser-bench replay --files 60000 --shore 60000 --vessel 40000 --pattern P

Two replicas on real stores, with no link and no content. Single runs on a machine with load 60 to 85 on 32 cores, so
only the large differences mean anything. Each cell is the whole exchange, then the vessel's median and longest batch.

| Pattern | Fold whatever a batch touches | With the two shortcuts below |
|---|---|---|
| mixed | 6.2 s; 13 ms, 43 ms | not run again |
| every tentative save conflicts | 5.3 s; 12 ms, 129 ms | not run again |
| both sides save one file | 44.3 s; 131 ms, 389 ms | 3.6 s; 5 ms, 272 ms |
| both sides move the same directories | 48.0 s; 169 ms, 331 ms | 11.4 s; 29 ms, 205 ms |

We had expected the second row to be the worst case. It is not, because its work is spread over many objects. The last two
were quadratic: each batch folded the same long queue again.

- **Commits that commute.** Once a site's saves are on a fork, the other side's saves cannot affect them, and neither can
  the primary's word that it has some bytes. Those are applied to both states. To make the second true, a version's
  fallback became a maximum kept on its branch.
- **Crossed directories.** A move marks the directories whose places it read. A commit that moves any other directory
  concerns that one alone.

The simulator holds both equal to the naive reference. It found that the second, as first written, could loop for ever: it
looked for ancestors with moves of their own only after walking through them.

## What is left

- One fold is one step. A single file with 200,000 offline saves that meets a conflict stalls the site once, for what we
  extrapolate to be over a second. It needs slices.
- Moves that do depend on each other are still folded together for each batch that disturbs them.
- Ordinary entries went in at 11,000 to 16,000 a second on this busy machine, against a target of 80,000. A profile put
  46% of the time in point reads of the store, many of them repeated, so a command now reads each row once. Next is to
  read a batch's objects in parallel before it is applied. A 20 Mbit/s link carries about 3,000 operations a second with
  their content, so replay is not yet what limits catch-up.
