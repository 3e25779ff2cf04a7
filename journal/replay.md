# Rollback and replay

## The problem

A vessel returns with 200,000 tentative operations, and a million commits go in front of them. Undoing and redoing everything
for each batch is billions of steps, and the site must answer calls meanwhile. The target is 15 s for the whole exchange on an
unshaped link, which is 80,000 entries a second, and no call held up for 250 ms. **The first is missed.**
[first-figures.md](first-figures.md#replay) has the figures and their commands.

Every time here is from a machine with a load of 130 to 330 on 32 cores. The timed parts had seven cores to themselves, but not
the caches or the memory bus. All are single runs, so only large differences mean anything.

## The design

Each operation changes one object ([conflict-rules.md](conflict-rules.md)). So an object with tentative operations keeps
its committed state and their queue, and only objects that a batch disturbs are folded again.

The starting design kept the committed tree on disk with the tentative effects above it. We turned that over: the main
table is what is *shown*, and the committed state is kept aside for the few objects where it differs. A read is then one
lookup and a listing one scan, and a restart has nothing to rebuild.

A fold that is too long for one command is **rehearsed** (`replica/src/rehearsal.rs`). The batch is set aside, and executed
again for each slice. Only the fold's progress is kept, in side tables, until the last slice keeps everything. So the site
shows exactly the state before the batch, and then exactly the state after it, and local calls come in between.

We considered letting a stale object simply lag until its queue drains, which would often save the fold altogether. But the
site would then show something that no order of its log gives, and `hawser wait` would return too early.

## Three ways, measured

All three are in 28bb770, chosen by a constant in `replica/src/replay/whole.rs`. Each passed 1,500 seeds or more against the reference.

    hawser-bench --seed 1 replay --files 10000 --shore 10000 --vessel 10000 --batches 4 --pattern P

Each cell is the whole exchange, then the longest step at the vessel.

| Pattern | Naive: redo all, in one step | Rebuild all beside the view, and switch | **Redo what changed, beside the view if long** |
|---|---|---|---|
| mixed | 6.1 s, 134 ms | 15.1 s, 164 ms | **0.67 s, 32 ms** |
| every tentative save conflicts | 6.8 s, 132 ms | 15.6 s, 117 ms | **0.49 s, 11 ms** |
| both sides save one file | 1.8 s, 92 ms | 6.5 s, 85 ms | **0.21 s, 21 ms** |
| both sides move the same directories | 3.2 s, 71 ms | 6.0 s, 36 ms | **1.7 s, 21 ms** |

This is a twentieth of a vessel's full load, and the first two methods grow with the product of the two logs. Rebuilding pays
twice, since it writes what it rehearses and then moves it. It would do better with fewer switches, but each keeps other sites'
work out of sight for longer. We did not try holding more than four batches for one. We kept the combination, and removed the other two in c03c5f6.

## Folds that came back for every batch

Our first guess at the worst case was that every tentative save conflicts. It is not, because that work is spread over many objects.
The bad cases fold one long queue again and again.

- **Both sides save one file** (44.3 s, then 3.6 s, for 60,000 against 40,000). Once a site's saves are on a fork, the other side's
  saves cannot affect them, and neither can the primary's word that it has some bytes. Those commits are applied to both states.
- **Both sides move directories** (48.0 s, then 11.4 s). A move marks the directories whose places it read. A commit that moves any
  other directory concerns that one alone. As first written this could loop for ever ([simulation.md](simulation.md)).
- **The primary is away.** We had not thought of this one. Two sites with a million tentative entries each had not finished trading
  after five minutes, when we stopped them. We did not profile it. By our reading, one operation from the other site in a busy file's
  queue made every further save arrive out of order. Now a save may pass operations that it commutes with, both when it
  arrives and when it commits (21af95b). The same trade then took 63 s, and committing it all 106 s.

## Entries a second

It began at 16,700 (240,000 entries in 14.4 s).

| Change | Size | Entries a second |
|---|---|---|
| A row for each *segment* of the log, not each entry and commit; many batches in a command; a flag in place of looking for a base; no lookup to see that a version is new | 240,000 | 24,000 |
| Rows read side by side by four threads; mimalloc; keys without allocation | 1,200,000 | 39,000 |
| Those reads overlap with applying earlier batches; a large commit is written while the next is worked out | 1,200,000 | 43,000 |

All three had a profiler attached. We had budgeted 4 µs of computing for an entry, and expected the last row to reach the target. It took
the store's 5 s of writing off the applying thread, and gained only half of that. That thread's 25 s now go like this:

| | Share |
|---|---|
| Showing the result: decoding, comparing and encoding records, and their indexes | 28% |
| Reads that it makes or helps with, and scans of queues | 20% |
| Decoding objects and bases, and asking for rows | 18% |
| Checking entries, the rules, and keeping superseded versions | 10% |
| Signatures, one for 64 entries, and hashing | 8% |
| All else | 16% |

The profile is flat: no function has over 7%. The four readers take 37 s more between them, mostly in cache misses, and compaction 13 s.
So tuning will not halve it. What would is to apply a command's objects on several threads, which the rules allow for all but moves
of directories. [That came next](parallel-replay.md). A 20 Mbit/s link carries about 3,000 operations a second with their content, so
replay is not what limits a real catch-up.

Batches went from 256 entries to 64, so that one is a short wait for a local call. That costs 3 bytes an entry: 14.6 against 11.6.

## What is left

- A commit that does not commute with a long queue, such as a change of mode on a file with 200,000 offline saves, costs a fold for
  each command that has one. So do moves of directories that depend on each other. That takes time, but stalls nobody. [Most of that has since gone](bounded-replay.md).
- While a rehearsal runs, all other sites' entries wait.
- A slice executes its whole command again, up to 2,048 entries if the site was idle when it began. And the switch stores every
  directory whose move came out otherwise, however many those are.
