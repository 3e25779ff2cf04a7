# Cheaper rounds, slices by time, and a node that is behind

## The problem

A round of the site log took 1.6 ms, against a floor of 0.4, and a profile put 44% of the processor into waking threads. Other sites' entries went in slices of 64
whenever anybody had saved in the last 10 s. And a node that had been paused on a busy site gained next to nothing on the others, since each executes every command on one thread.

Figures are from eight shared cores of a machine with a load of 200 to 700, with disks in memory, in single runs, unless they are called quiet.

## Hand-overs

`hawser-bench local save crowd --clients 300 --rates 0` now counts what all three nodes spend on a save. Each row adds to the last.

| | Alone: switches | ms of processor | In a crowd: switches | ms of processor |
|---|---|---|---|---|
| Before | 144 | 9.7 | 32 | 3.6 |
| A batch goes to the watched thread at once, not step by step | 134 | 10.1 | 18 | 2.7 |
| Raft, its connections and the answers about leases share one thread | 114 | 8.3 | 19 | 2.9 |
| Instead of both: one worker thread for the whole node | 93 | 9.6 | | |

Both together, on 12 cores of a quiet machine with a real disk, three runs in turn. The host starved the first run after the change.

| | Before | After |
|---|---|---|
| A crowd, saves a second | 1,377, 1,426, 1,347 | 1,488, 2,186, 2,343 |
| A lone save on the leader, p50 in ms | 5.4, 5.9, 6.3 | 10.5, 6.0, 5.8 |
| Its switches | 146, 148, 150 | 128, 119, 119 |
| Its ms of processor | 10.1, 11.1, 11.9 | 14.8, 10.2, 10.0 |

So a crowd gains 60%, and **a lone save gains nothing that shows**. I had expected a third. Its profile is flat: the scheduler's two largest functions have 8%, allocating 8%, copying 5%,
and nothing else 2%. Even one worker thread, with a third fewer switches, saves no processor time. What is left is fewer rounds and messages for each save.

Not built. Executing on the applier's own thread would spare two switches a node and round, but a thread that is lost to a bad command would take the applier's state with it.
Writing unsynced frames in place would spare two more, but a hung disk would then stop heartbeats.

## Slices by time: no gain, and taken out

`hawser-bench replay --nodes 3 --saving --files 4000 --shore 40000 --vessel 8000`. The last two rows include the changes above.

| Slices while people save | Seconds | The vessel's processor seconds | Its saves, p50 and longest, ms |
|---|---|---|---|
| 64 entries | 30.4 | 49 | 32, 146 |
| Twice the rest of a round, and at least 4 ms (the commit "Size the slices of other sites' work by time") | 30.4 | 52 | 29, 159 |
| 16 ms, or 512 entries if they fit in 48 ms ("Keep slices worth their fixed cost on a slow machine") | 34.2 | 47 | 54, 330 |

The first design never left its least size. 64 entries took 14 ms to execute, and the rest of the round 3. I took most of the 14 for a fixed cost, but larger slices then saved hardly any processor time.
Landing took turns with them, and nearly as long, at 11 versions a call. With rounds a fifth of a slice, keeping several in flight could gain no more than that, and was not built.
It would need a lane for each, since a lane remembers one batch's replies.

Six nodes were short of processors here, so this does not rule the design out on a quiet machine. One attempt there ran out of time. Run those commits in turn before trying anything else.

## A node that is behind

While a member that answers is over a second behind and getting on, every node holds its batches back, so that appliers work a fifth of the time (`sitelog/src/laggards.rs`).
A snapshot would take time in proportion to the tree, and not to the pause. By `load/paused-node-stays-behind-on-busy-site.sh`, with 200 savers and a pause of 20 s:

| | Saves missed | Saves by the others until it answered | Seconds |
|---|---|---|---|
| Before | 6,466 | over 6,736 | over 19 |
| Cheaper rounds, and a batch is held for 150 ms at most | 5,448 | over 5,739 | over 21 |
| For 750 ms at most | 8,967 | 1,054 | 10 |

A crowd's batches take some 100 ms to execute, so the first bound left no rest to speak of. The cost is that a site which is flat out saves at a fifth of its rate meanwhile. It cannot be much quicker
this way: a node needs half as long as it was away, if its applier had been busy for half of that time.

## Rows in the log, instead of commands

[Built later](rows-in-the-log.md), when the throttle above was taken out. On a follower under the same 200 savers:

- Executing is 79% of the node's samples, and committing the rows 7.5%. So a node that only applied rows would catch up **about ten times as fast**, and need nobody to slow down.
- In 3 s it wrote 2.9 MB to the store's journal and 0.48 MB to the site log. So such a log would be **about six times as large**, with the store's own framing, and without files' bytes.
- 36% of executing is loading objects' rows, and 28% decoding them. That would still bound the leader.

The same two ratios for replay were not measured.
