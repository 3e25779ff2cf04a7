# A crowd's saves, a lone save, and a minute away

## The problem

With [rows in the log](rows-in-the-log.md), 300 clients got 1,900 saves a second of the 10,000 that we want, and a lone save took 6 to 7 ms. A node that had missed 150,000 saves was sent all rows.

Figures are from six cores of a machine with a load of 150 to 300, at real-time priority and with disks in memory, unless they are called quiet. That host's own speed varied by a third, so only neighbouring runs compare.

## The roofline

A new file is three commands: create, save, and a share of the tick that seals it. One thread executes them, so 10,000 a second leaves it 100 µs. It took 450, at ordinary priority.

| µs for a save | Before | After | |
|---|---|---|---|
| Decoding records | 128 | 18 | A call decoded its directory a dozen times. Each thread now keeps its last 16 records, and knows them by their bytes (`tree/src/shown/decoded.rs`). The mount's threads gain too |
| Looking for private directories above the file | 30 | 7 | Mostly part of the row above. It copied them all, and now first looks whether any is private |
| Finding the oldest draft, for each entry | 27 | 5 | It stepped over every draft that the tick had sealed before |
| The store's lookups | 32 | 23 | Since then, a batch also reads each row only once |
| All | 450 | 218 | With changes that list only their own tables, not all 41 |

The second column was taken at real-time priority, which by itself made all threads a quarter quicker. So the gain is nearer 1.6 times than 2. In turn and on six cores, where all processors are the bound, a crowd went
from 2,768 and 2,654 saves a second to 3,074 and 3,126. The profile is now flat: copying is 7%, allocating 6%, and nothing else 4%.

A cache by key would have spared the lookups too, but every layer of changes would have had to tell it of each write. Comparing bytes cannot be stale.

**RocksDB was not tried, since the store is not the bound.** Fjall is 9 µs of the executor's 218. Its writes take 28 µs for a save on each node's applier, which is a third busy at the executor's limit.

**Huge pages** for the allocator (`MIMALLOC_ALLOW_THP=2`) gained a lone save 6% and a crowd 3%, and took a node from 300 MB to 550. They stay off.

## Calls side by side

Every call changes the header, with its serials and totals, so no two are independent. A batch of eight steps or more is now *guessed*: each step is worked out on a reader's thread, with the header that it will
probably find, and with a note of each row that it reads. The executor then goes through them in order, keeps each whose rows no earlier step has changed, and executes the others again (`site/src/guesses.rs`).
A guess may skip a few serials. Debug builds execute every step again, and compare. The executor's own time went from 209 µs to 107, of which the tick has 57.

On a quiet machine with 32 cores, `local crowd --clients 300 --rates 0 --seconds 5`, in saves a second. Single runs, on one machine:

| | 4847194c | With the cuts | And guesses |
|---|---|---|---|
| On ext4 | 2,438 | 3,147 | 4,382 |
| Disks in memory | 2,626 | 3,214 and 3,798 | 4,483 and 4,414 |
| `--skewed`, in memory | 2,638 | 3,071 | 3,292 |

**10,000 is missed.** The executor is now 42% busy, and the machine half. A save takes 3.1 ms of processor on all nodes, as before, so 10,000 would need all 32 cores. A third of the busy samples are
the kernel's waking and spin locks. I had expected 8,000 from the executor's time alone. Decoding a batch, compressing it and appending it still take turns with executing.

**Skewed traffic gains little.** A save over a sealed file adds to the log, and creates in one folder share its time, so most of those guesses are wasted. Its p99 was 49, 30 and 175 ms at 1,000, 2,000 and 3,000
a second, for 5 s each, and over 1 s flat out. I take that for the kernel, which holds a folder's lock during a create: each node then makes one file there in each round. Only a create without a round would mend it.

## A lone save

It is two rounds, one sync on each node, and some 100 thread switches. About 15 in each round are on its path. From a trace of wake-ups on the leader, in µs, before these changes:

| | Create | Save |
|---|---|---|
| The kernel's requests, and building the chunk | 600 | 600 |
| To the log's thread, the executor's, and the watched one | 140 | 110 |
| Executing. The save's batch also seals an earlier file | 270 | 650 |
| Encoding, appending and sending | 290 | 330 |
| A follower logs it, here without a real sync | 230 | 340 |
| Committing, and applying on all nodes | 480 | 710 |
| The tenants' answers, and ours | 150 | 200 |

Code runs five times as slowly here as in a crowd, since each thread finds its caches cold. So less work counts for more than fewer hand-overs.

A call now asks the other nodes *while* it is being logged to say when they show it, and not afterwards. That takes an exchange off each round on a follower. On the leader the followers' applying was the wait anyway.

| p50 in ms, two runs in turn | Before | With the cuts above, and asking ahead |
|---|---|---|
| On the leader | 4.58, 4.41 | 3.83, 3.75 |
| On a follower | 4.54, 4.95 | 4.01, 3.94 |

On the quiet machine that gain did not show. There the thread of the log, which has half of the wake-ups, was made to poll for 4 ms after each round. On ext4, whose own p99 was 0.7 to 1.1 ms:

| p50 and p99, ms | On the leader | On a follower | ms of processor |
|---|---|---|---|
| 4847194c | 6.2, 9.0 | 6.7, 9.2 | 10 |
| With the cuts, and asking ahead, twice | 5.9, 8.4 and 5.7, 8.2 | 6.7, 9.2 and 5.2, 7.8 | 8 to 11 |
| And polling | 4.2, 8.4 | 4.0, 10.3 | 18 |
| Instead, a loop of idle priority on every core | 6.6, 13.5 | 6.6, 12.1 | |

So it is not sleeping cores that cost the time, which was my guess, but the switches themselves. Polling is kept, but only during a run of calls, and while over half of the processors are idle.
When it was forced on a loaded machine, a save took 17 to 35 ms, so it also rests whenever it loses its processor. The table is from before those three conditions.
**The target of three times ext4 at p99 is missed**, at 10 to 16 times. Even one round takes longer than that allows.

## A minute away

The log kept 128 MB for a node that is away. It now keeps up to 512 MB, which is a minute at 10,000 a second, but no more than 2 KB for each file in the tree: a small tree is quicker sent whole, and the log is in memory.
My first version kept 512 MB at any site. The test that waits for a purge then ran out of time, and every small site with a dead node would have paid that memory.

A backlog is applied in commits of 4 MB, not 256 KB, so most rows of a save are written over before they reach the store. Rows of drafts that came and went within a commit are left out.
Having missed 45,000 saves, a node saved after 1.14 s, against 1.58. Its applier then takes 19 µs for a save, half of that in unpacking and merging.

On the quiet machine, with disks in memory, `local crowd --clients 300 --rates 4000 --seconds 68 --away 60`: the other two nodes kept up 3,749 a second, and the third saved after 4.3 s. That is one run.

With 300 clients, `failover --clients 100 --seconds 3`: the longest call was 1.5, 1.4 and 1.4 s when the leader was killed, paused or cut off.

## Memory

**It did not level off in an hour.** In `soak --rate 110 --rounds 180`, two sites of one node had 201 and 207 MB after 18,000 saves, 335 and 353 after half an hour, and 444 and 474 after 360,000 saves.
About half of that is the stores' block caches, which may grow to 544 MB. Side by side, from 20,000 saves to 120,000, a node grew by 115 MB, and by 64 with caches of 4 MB. The rest was [traced later](working-month.md#what-fills-a-nodes-memory).
