# What a small save costs

## The problem

Creating, writing, syncing and closing 16 KB on three nodes took 7 ms, and 0.7 on ext4. The target is three times ext4 at p99. By the code,
a save made about ten trips through the kernel and three durable rounds, one after another: the name, the bytes, and the call that
names the bytes. That is nine syncs on three nodes. Every 50 ms a fourth round brought the time for drafts.

## What was done

- **The bytes ride in the log**, up to 128 KB. Nodes put them in their packs as they apply the entry, and sync the packs before the log is
  purged. At start they put in again whatever the log holds, since a power cut may keep the rows and lose the pack's tail.
- **Creating an open file waits for no disk.** It is still ordered by Raft and shown everywhere when it returns. The design lets the name be
  lost until the first save, and the restart rule already copes with disks that forget. If the call would seal a draft it is refused and made
  again with a sync, so no other site hears of what may be lost. Frames say whether they follow a sync, to tell a torn tail from damage.
- **Time rides on the batches**, so drafts are sealed one by one and not fifteen at a tick.
- **The next log segment is made on another thread.** With bytes in the log, every 128th save would have waited for one.
- **Fewer trips.** The first lookup of a file lends its attributes for 5 ms, a thread's process is remembered, and listings carry no
  attributes, which the kernel was not allowed to keep anyway. A large directory is read beside its caller.

A save is now one durable round and three syncs. These were measured together, not one by one.

## It gained less than I expected

I expected under 3 ms, and got 4.2 from 5.7 ([figures](first-figures.md#local-speed)). I had counted syncs, and they were not the cost.
On the shared machine one node on a disk in memory took 1.2 ms at best, and three took 4.0. My next guess was that the kernel packed all
three onto one processor, which a profile did show; but with cores of their own and disks in memory they still took 4.7 ms. A trace of
one save, on a leader, in µs:

| | Create | Save |
|---|---|---|
| The kernel's requests, and our work before the log | 450 | 380 |
| Until a majority has the entry | 370 | 350, without a real sync |
| Executing and committing it here | 340 | 400 |
| Until the other nodes show it | 290 | at least 70; here one was kept waiting for a core |

No step is large. A save is two rounds of twelve messages each, and dozens of threads woken in a virtual machine. In a profile, switching and
waking took about 30% of all processor time, and applying entries 14%.

Not built, and what the target would take: a node that owns a directory for a while and creates in it with no round at all; names cached
in the kernel ([why not](fresh-reads.md)); and one thread for Raft and its connections. Running each node on one worker thread gave 4.2 ms for 4.8,
which bounds that last gain.

## In a crowd, riding loses

600 clients, in runs of 3 or 4 s on a machine that did nothing else:

| | p99 at 2,000 a second | Flat out |
|---|---|---|
| Bytes never ride (c744bd7) | 46 ms | not measured |
| Bytes always ride (2e6d56a) | 94 ms | 2,841 a second |
| They ride unless three calls are waiting, and else share a round (a05016d) | 47 ms | 4,023 a second |

Riding writes each byte three times (zeros, log, pack) and puts the pack's write on the one thread that applies. In a crowd syncs are shared anyway.
Bytes also stay out while a node is away or short of room: the log would otherwise outgrow what it keeps for that node within seconds.

Over five minutes the rate held, but p99 was 162 ms. One cause was [found later](stalls.md). In a profile of a crowd on the shared
machine, reading and decoding rows was 22% of all processor time, much of it the same rows again within one call.

# Giving way during catch-up

A save used to wait for a whole round of other sites' work, twice, since a node had one batch in flight. Now that work has a lane of its own.
For 10 s after any call it goes in slices of 64 entries or 24 landed files, and waits up to 12 ms for a lull, but never for more than half of
its time, so that a busy office still catches up. The applier commits what people wait for before it starts on a slice.

A slice used to be one batch. But a primary that is keeping up sends a commit or two in each, so under steady saves on starved cores a site
took in its commits more slowly than it saved: 4,000 entries were tentative after 90 s. Small batches now share a slice, and the same test showed 24.

Saves at p99 are [1.5 to 1.9 times quiet](first-figures.md#during-catch-up), so the target is still missed. A save that arrives during a slice
waits for the rest of it, and a batch cannot be cut finer than its signature. The rest of the tail was [traced later](stalls.md). The benchmark
itself was part of the earlier figures: it ran `zstd -19` for its floors during the catch-up, and timed quiet opens from the page cache.
