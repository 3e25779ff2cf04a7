# A site log of changed rows

## The problem

The site log held commands, and every node executed all of them. That had four costs.

- A node that had been away gained next to nothing on a busy site, unless [the others slowed down](rounds.md#a-node-that-is-behind) to a fifth of their rate.
- A command that met a bug did so on every node, so they had to [vote](poison-commands.md#agreeing) beside the log.
- A command had to do the same in every release, and [did not](formats.md#upgrading-a-running-fleet).
- Logging, executing and storing took turns, and three nodes did the executing three times.

The last commit with that design is the parent of "Carry changed rows in the site log, and execute on the leader alone".

## The design

The leader executes a batch on its store's snapshot, under one layer for each entry that it has not applied yet. The entry has the rows, events and replies. Every node applies it in the same way, the leader too.

| Question | Chosen | Not chosen |
|---|---|---|
| How does an outcome stay on the rows that it came from? | Raft appends it only behind the entry that the leader names | Having appliers skip stale ones. Indexes are in the rows, as a node's life and tenancy |
| When is the next batch executed? | Once the last is in the leader's log in memory | At once. If a change of members takes the place of entry 11, a write that expects 11 would still be accepted |
| Rows beyond the largest message | Parts of 1 MiB, appended together. The machine counts as being before the first until the last has come | Refusing the command. Nothing bounds what a merge changes |
| Several nodes' batches in one entry? | No. The log's writer joins them in one sync, and the applier in one commit | All lanes would fall into step, and the executor idle during each round |
| Batches in flight | Two in each lane. A session keeps the replies to both | |
| Logs of commands from earlier releases | All nodes take the rows of the one that applied most, and execute the rest | Only the leader executes the rest. Saves would be committed on rows that no other node has yet |

## What went wrong

**Renames filled the disk.** A rename of a file with a large attribute was 100 bytes as a command, and 60 KB as rows. On a full disk 240 of them used up the ballast, and
`full-disk-during-flush-stalls-node` failed. I blamed the rows, and had rows of 4 KB or more compressed against those that they replace. That mended `root-deleting-attributes-wedges-node`, whose attributes are random, but
the first story still failed, after 348. Its attribute was zeros, and the 60 KB were the *reply*, which lay beside the compressed part. Replies are now inside it.

**A node that differs would have been hidden.** The tree's digest is a row, so the leader's next change overwrites it. Each outcome now names the digest that it began with, and a node that has another keeps a mark.
What is lost is that nodes no longer check each other's executing: a leader with bad memory can hand wrong rows to all.

## Bad commands

The vote, its confirmation through the log, and the files that bound a node to it are gone. With nothing in their place, a leader with damaged rows would refuse good calls for ever, which the vote had prevented.
So the leader sends a step that has failed to the others, with its layers, and gives way if it passes there. No answer can make nodes differ. A loop costs half a second more.

Time spent executing no longer counts toward a node's being stuck. Only the leader spends it, so a command of over 5 s would have deposed one leader after another.

## Figures

On a quiet 32-core machine with disks in memory, without link-time optimisation, three runs in turn against f14c3073. The benchmarks ran side by side on cores of their own, and the
new program had more of them beside it, since it was also run with one batch or one slice in flight. That build had the replies outside the compressed part.

| | Commands | Rows | Rows, one in flight |
|---|---|---|---|
| `local crowd --clients 300 --rates 0 --seconds 10` on 18 cores, saves a second | 2,047, 1,878, 1,850 | 1,939, 1,921, 2,066 | 2,024, 1,957, 2,216 |
| Its ms of processor for a save | 3.9, 4.2, 4.2 | 3.5, 3.4, 3.2 | 3.4, 3.4, 3.0 |
| `local save --files 1000` on the leader, p50 in ms | 5.6, 5.0, 5.9 | 6.8, 6.6, 5.6 | |
| p99 | 7.8, 7.6, 9.2 | 10.1, 9.4, 7.8 | |
| `intake --files 80000`, files a second | 12,172, 12,740, 13,669 | 13,727, 13,889, 14,757 | 12,694, 12,228, 13,677 |
| Its import, s | 7.2, 8.3, 8.1 | 8.7, 8.9, 8.5 | 7.8, 8.3, 7.4 |
| `replay` as below, s | 8.6, 8.5, 8.4 | stopped, stopped, 8.5 | stopped, stopped, 10.3 |
| The vessel's saves meanwhile, p99 in ms | 14, 11, 13 | 20 | 17 |

The replay's limit of 45 s included its set-up, and the old program only just kept it.

**A crowd gains no speed**, which I had expected of it. The one thread that executes was the bound before, and still is. Only the processor time of the other two nodes is saved. A lone save and an import are if anything slower.
A second slice in flight gains 10 to 20% for other sites' work. A second batch gains a crowd nothing when three nodes' lanes keep the executor busy anyway.

On five cores of a machine with a load of 200 to 500, disks in memory, single runs against ffea39cb. Times say little there, but bytes and processor time do.

| | Commands | Rows |
|---|---|---|
| A crowd of 300: ms of processor for a save, on all nodes | 2.58, 2.51 | 2.00, 2.03, 1.74 |
| Its log, bytes for a save, from the count of 2 MiB files | 300 to 450 | 790 to 890 |
| A lone save: ms of processor, and thread switches | 8.4, 122 | 9.2, 129 |
| The log of a site that imports 100,000 files, MiB | 6 | 14 |
| And of one that receives them | 14 | 24 |
| `replay --nodes 1 --saving --files 4000 --shore 40000 --vessel 8000`, s | 13.8 | 13.4 |
| A node that was paused for 20 s answers after, s | [10](rounds.md#a-node-that-is-behind), having missed 8,967 saves | 2, having missed 4,138 |
| And for 60 s, with both programs side by side | 32, having missed 19,630 | 5, having missed 22,028 |
| `failover`: the longest call when the leader is killed, paused or cut off, s | | 1.2, 1.2, 1.3 |

With LZ4 the log is about twice as large, and not six times. It keeps as many bytes as before, so a node that is away needs a snapshot in half the time: after some 150,000 saves.

In the crowd's profile the leader's executing is 12% of all samples, or 0.2 ms for a save. The same share of the quiet machine's 3.4 ms gives about its 2,000 saves a second.
Its profile is flat, with decoding records first. The mount's threads have 29%, the runtime's 38%, and the three threads of the log 10%.

## What is left

10,000 saves a second needs executing on several threads, or a fifth of the work. This design allows the first, since nodes need no longer get the same result from the same commands. Sealing is a quarter of the executor's time, and loading records another.
