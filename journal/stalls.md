# What is in the tail of a save

## The problem

At 2,000 saves a second, p99 was 47 ms in a run of four seconds and 162 ms in one of five minutes. During a full-size catch-up it was 45 ms
against 7.7. Profiles had shown nothing, since a stall uses no processor time in the threads that wait.

## How we looked

A build that is not kept noted when every step of every save began and ended, on all nodes. We then read what overlapped the slowest saves.
The machine was shared, at a load of 120 to 360, so the benchmarks ran under `chrt -r 1`. That made runs repeatable: one client's p99 went
from 18 ms to 4.4 to 5.6. Unless it says otherwise the disks were in memory, since others' writes stopped the real one for 12 to 40 ms every few seconds.

## The store stopped the node

Every 7 s, each node's applier and readers stood still for 42 to 72 ms, in reads as well as writes. Fjall drops a flushed memtable while it
holds the lock on its list of versions, and 32 MB of skip list takes that long to free. It deletes compacted tables there too. The nodes apply the
same log, so they come to it within a second of each other, and a save waits for all three. A run of four seconds ends before the first flush.

The `lsm` crate keeps a reference to each memtable and each list of tables, and drops it on its own thread once fjall has let go.

| `hawser-bench local crowd --seconds 50`, one run each, ms | p50 | p99 | Longest | Stalls of 40 ms or more |
|---|---|---|---|---|
| Before | 7.0 | 46.5 | 140 | 15 |
| After | 6.3 | 10.4 | 37 | 0 |

**On the real disk no gain could be shown.** In runs of 30 or 40 s, by turns, p99 was 60, 48, 56 and 801 ms before, and 732, 544, 67, 167 and 129 after.
Where they were traced, the regular stalls had gone, and the tail was syncs of 50 to 870 ms, often on all three nodes at once. Others were writing to that disk,
and we know of no way for the change to slow a sync. But most of the worse runs are after it, so this needs a quiet machine, as do the five minutes.

Smaller memtables would only have traded long stalls for many short ones, and more compaction. Writing every commit on another thread would not have
helped, because reads take the same lock. Neither was built. The cost of what we did is a use of fjall's undocumented interface, which a test
watches, and a deleted table's space coming back up to 0.2 s later.

Fjall still syncs each new list of tables under that lock, and its journal under the writers' lock. On a slow disk those will show.

## Catching up

| With the change, three nodes a site; save p99, ms | Shore | Vessel |
|---|---|---|
| `catch-up --size quick`: catching up, quiet | 7.2, 7.3 | 6.8, 8.3 |
| `replay --saving --files 200000 --shore 300000 --vessel 60000`, two runs | 7.3, 6.4 | 9.6, 7.6 |
| The longest save in those two | 7.9 | 22 |

A replay of half that size before the change had one save of 43 ms, behind the same kind of stall. The quick size seldom fills a memtable, so its ratio of 1.0
is not the change's doing. It says that slices cost little: one took 0.4 ms to execute, and 1.5 at p99. On the real disk, the eight slowest calls of such a
catch-up had all waited for a sync of the site log, of 11 to 29 ms. Three were creates, which need no sync, but stood behind a background entry that did.
So the 1.5 to 1.9 measured earlier is probably the disk, which six nodes shared. Full size was not run again.

Not built: background entries that wait for no disk, with other sites told only of what a later sync has covered; and reading a slice's rows on every
node before it is submitted, which should matter among 30 million files, where they are not in memory.

## One save

Of 3.2 ms, with no real sync in it: 0.8 is between the kernel's eight requests, 1.05 the create and 1.2 the `fsync`. Each of those two is 0.3 until a
follower has the entry, 0.2 applying it, 0.2 until the others confirm, and the rest handing it from thread to thread. One, two or four worker threads
in place of 18 changed the median by less than the noise (3.4 to 3.6 ms), though one thread used a fifth less processor time. Three times ext4 is
about 2 ms with a real sync, so only a create that needs no round could come near it.
