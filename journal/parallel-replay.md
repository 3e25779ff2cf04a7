# Replay on several threads

## The problem

[Replay](replay.md) missed its 15 s for 1.2 million entries, with 28 s in one process and 46 s on nodes. The profile was flat, and one
thread did all of it but the reading. That thread needed 21 s of processor time for the vessel's million commits.

Figures marked *quiet* are from an idle machine of 32 cores, at a fifth of full size, with three runs of each build in turn:
`hawser-bench --seed 1 replay --files 60000 --shore 200000 --vessel 40000`. The others are from one with a load of 130 to 380, where only
processor time means much.

## What we tried

| | Result | |
|---|---|---|
| Link-time optimisation (thin) | 2.55 to 2.74 s against 2.37 to 3.03, quiet. No gain that we could see | Not kept |
| Tuning copies, hashing and decoding | The largest single cost was 6%. By the profile, all of it would give a quarter | Not built |
| Commands twice as large | It halves the fixed costs, but doubles what the first save after a pause may wait for | Not built |
| Landing nothing until the log has ended | It would only move work out of the timed part, and hide new files meanwhile | Not built |
| Sending the rows and not the log | Shore's rows were 316 MB, against under 50 MB of log. That suits no real link | Not built |
| **Files side by side** (1ed3741) | In one process 3.80 s became **2.60**, and on nodes 7.27 became **6.07**, quiet. At full size the applying thread's 21 s became 11 | Kept |
| A commit queues behind the one being written (804c812) | We thought that landing waited for the last command's rows. On nodes 5.53 s against 5.50, quiet: a wrong guess | No gain |

## The design

An operation on a file reads no other object. So a command now goes in three steps (`replica/src/replay/agenda.rs`).

1. The logs are extended and the signatures checked, without reading any object. What an entry takes for granted, such as that the version
   that it saves over exists, is only noted. The answer does not depend on the order, so it can be asked of the state before the command.
2. The work is sorted by object and cut into parts, which up to eight threads replay on trees of their own. A part stores whatever changes nothing
   that is shown, which is most of it, since a save shows only when its bytes land.
3. One thread adds up the parts, indexes the names that changed, and replays the directories in log order.

The cuts depend on the command alone, so nodes with different numbers of cores get the same rows. The simulator's starved sites cut after every
few operations, so it holds the parts and their rehearsals equal to the reference. The threads read their own rows, so the three stages of reading ahead are gone.

## What it costs

- Processor time in all is the same: 78 s against 82 for both sites at full size.
- **On an overloaded machine it is no faster, and may be slower.** A command now waits for its slowest thread, where it used to read a late row itself.
  One run at a load of 345 took 73 s, with a step of 2 s; the old code took 54 s at a load of 206. Only large commands have several parts, and
  a site where people are at work makes small ones.
- The worst case for replay, which goes in small commands, went from 9.3 s to 10.9 at 30,000 operations a side, quiet. We blamed the reading ahead that
  we had taken out. But a short form of it (1c92b09) gave 9.6 s against 9.5, and without it runs took 9.0 to 10.8 s, so the loss may have been noise.

## Where the rest goes

At the quiet rates, full size would take about 13 s in one process, and **28 s on nodes, which misses the target**. That is by proportion, and a larger store reads more slowly.

The applying thread spends 31% in its own share of the parts, 24% on the log (9% is signatures), 24% adding up the parts and indexing names, and
8% handing rows to the store. A node has more in the same line. Each command is written to the site log and synced before it is executed, and one
is in flight at a time. Between every two comes one that lands 250 versions, which changes what is shown and so is not shared out: those rounds took
a quarter to a third of the time. Overlapping a command's round with the execution of the one before needs a second batch in flight in one lane, and so a change to
how [the site log](site-log.md#exactly-once) makes each take effect once. We left that, since 20 Mbit/s carries under a tenth of what a node now replays.
