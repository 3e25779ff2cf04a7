# People's calls during a fast catch-up

## The problem

[Against 7106f08](against-7106f08.md#5db7a61e), four things had got worse: saves during a catch-up in port, a lone save, a receiver's memory, and a large save through Samba.

All figures here are single runs on four cores of a machine with a load of 100 to 250, with precedence over that load. Six nodes and the link shared those cores, so this is harsher than the eight of the target.
A catch-up has only some 50 saves at each site, so its p99 is its slowest.

    hawser-bench --seed 31 fast-links --nodes 3 --people --links port --work text --size 0.5

## What a save waits for

[The earlier guess](port.md#saves-which-did-not-gain) was the disk. This time we recorded every thread switch and wake-up, and walked back from the end of each save through whoever had woken whom.
The trace was of a build from a few hours before 51a61d31, whose saves were as slow.

| ms, for the slower half of the saves | Before | With threads that give way |
|---|---|---|
| Ready to run, and without a processor | 41.6 | 10.8 |
| Running | 10.5 | 3.6 |
| The disk | 0.3 | 0.2 |

**It is the processor, and neither the disk nor the site log.** Saves shared one runtime with QUIC, with passing parts on, and with rebuilding. So they were handed to threads that had just used up their share.

## Options

The commit "Try threads for bulk work, and ways to give memory back, by switches" has most of these as switches.

| Saves at shore, and at the vessel; ms. Quiet, the median is 6 to 7 | Median | Slowest | Catch-up, s |
|---|---|---|---|
| One runtime, as before | 25, 32 | 107, 78 | 5.9 |
| Links and pieces in a runtime of their own | 19, 23 | 92, 102 | 6.4 |
| And all other threads ask for turns of 0.5 ms | 17, 17 | 86, 71 | 6.7 |
| Instead, its threads ask for turns of 10 ms | 18, 20 | 53, 48 | 6.6 |
| Instead, they have nice 10 | 11, 12 | 77, 70 | 6.1 |
| Both of those, twice | 9, 11 and 10, 11 | 46, 62 and 51, 72 | 6.2 and 7.0, the second traced |
| **Nice 15 and turns of 5 ms, only during a flood**; disks in memory | 8, 11 | 37, 45 | 6.4 |
| The same twice more, in the finished build | 8, 7 and 9, 11 | 42, 98 and 47, 35 | 6.4 and 7.2 |
| 7106f08, disks in memory | 11, 13 | 54, 45 | 9.4 |

The catch-up itself may have lost a tenth, which single runs cannot tell. A chain of 32 wake-ups beside ten spinning threads agrees: 13 ms, 15 with nice 10 alone, 10 with long turns alone, 8 with both, and 5 with `SCHED_IDLE`.
That last was not taken, since these threads hold locks that saves need.

A fixed low priority would let any busy program starve the links, heartbeats included. So the threads give way only while they move 2 MB in each 100 ms, and get their priority back as soon as they do not (`net/src/bulk.rs`).
A node that may not raise a priority never lowers one. The price is that a catch-up on a server whose processors are all taken slows to that rate.

## A lone save

**Polling was the cause, and is gone.** [It was meant](crowds.md#a-lone-save) to yield at each turn, but `sched_yield` does nothing in this program (`hawser/src/yielding.rs`), so it kept its processor from the threads that it woke.

| `local save --files 500`, at the leader, disks in memory; ms | Median | p99 | Slowest | Processor |
|---|---|---|---|---|
| 7106f08 | 4.5 | 8.6 | 12 | 8.4 |
| Polling, forced on, which four cores would not have had | 7.6, 9.1 | 13.6, 15.8 | 29, 27 | 22, 21 |
| No polling | 4.5, 4.4 | 7.9, 6.4 | 42, 40 | 8.1, 8.3 |

Those 40 ms came once or twice in each run, in an uninterruptible sleep, and in quiet phases too. The kernel waits for a grace period whenever it doubles the table of descriptors of a process that has threads.
A node now grows its table before it starts any. The slowest save went from 36 to 50 ms, to 12 and 13.

## A receiver's memory

We blamed the queues, and were wrong: with a quarter of the batches in hand, and half of those being passed on, the peak stayed at 470 MB. By a counting allocator, a receiver of 408 MB had about 100 in blocks of 2 KB or more,
of which 64 are there in any node. Much of the rest had been freed, and the allocator keeps that for seconds.

| One node a site, side by side | The receiver's peak, MB | Its processor, s |
|---|---|---|
| 7106f08 | 239 | 6.7 |
| Memory is given back every 10 s, twice | 364, 360 | 5.5, 5.2 |
| Every second | 345 | 5.5 |
| **Every 250 ms** | 260 | 5.3 |
| At once, from 256 KB | 241 | 5.6 |
| All of it at once, twice | 201, 178 | 6.3, 5.9 |

The last two would cost every save page faults. So memory is given back five times a second, during a flood only.

**That did not mend the leader of three nodes.** In the finished build it peaked at 425 and 502 MB, as before, against 250 for 7106f08. It reaches 340 to 400 during the transfer, and the rest
while the benchmark reads the files back, which is no flood. Only the sender gained, from 430 to 335, against 472. Small blocks were not counted, so they are the next place to look.

## Samba

**The quarter did not show again.** In `mount plain hawser --files 5 --samba 10`, on three cores, the median of three saves of 50 MB took 0.62 s with 7106f08 and 0.63 with one runtime, in memory.
A first save on a disk took 0.63 and 0.69 s with 7106f08, 0.72 and 0.69 with 51a61d31, and 0.67 twice now. With `--files 200 --samba 10000`, as in that comparison,
it took 0.61 and 0.66 s with 7106f08, and 0.65 and 0.63 now. Samba on ext4 takes 0.53.
