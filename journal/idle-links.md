# What a link costs while it has little to do

**Problem.** Fifty sites at light work passed 32 GB together, and a hundred ran one machine out of process ids. A node had 76 to 135 threads among 20 sites.

## Causes

- **A thread for each link.** Every link was woken ten times a second and at each change of the site log. Each then waited for the exchange's lock inside
  `block_in_place`, which takes a thread. A second loop for each link did the same four times a second, to ask whether a transfer was due.
- **Threads never ended.** The runtime wakes its spare threads in turn, and ends one after 10 s without work. A few hundred calls a second kept all alive.
- **Each poll walked all peers**, to collect what they were pulling.
- **Two large zstd streams for each link**, whose tables are written at the first message, and a table of up to 32,768 versions at each end that never shrank.

The first guess was the pools that follow the number of processors: the runtime's workers, 16 for the mount and 8 readers. They come to 56 on 32 cores, sleep, and do not grow with
the fleet. They were left alone, since fewer could only slow a large machine.

## What was chosen

| Change | Instead of |
|---|---|
| The exchange says which links are *due* (`rest.rs`), and the simulator checks that no other has anything urgent | Rules in the driver, which no test would reach |
| One round polls them all under one lock (`dispatch.rs`) | A queue of links at the lock, which still costs a switch of threads for each poll |
| Spare threads last 250 ms | A cap on them, with which work that waits for other work can deadlock |
| A stream begins with a window of 32 KiB, and is large from a message of 4 KiB until 15 s after the last (`elastic.rs`) | Small tables always, which a backlog would pay for |
| Batches to a near site gather for 8 ms for each other follower, up to 200 ms | 200 ms always, which two sites would pay for and gain nothing by |
| Both allocators are told to give back every 10 s | |

Holding a "stored" entry back for the next batch was not built. In a busy fleet gathering does that already, and in a quiet one it would delay `committed`.

## Figures

`hawser-bench steady --sites 20 --seconds 20`, one run each of debug builds, side by side on four cores of a machine with a load of 400. Times say nothing there.

| Primary, office, vessel | Before | After |
|---|---|---|
| Idle: threads | 127, 86, 70 | 40, 39, 39 |
| MB | 173, 158, 155 | 92, 87, 89 |
| % of a core | 4.8, 4.4, 4.2 | 3.2, 2.7, 2.8 |
| Working: threads | 172, 222, 127 | 45, 43, 40 |
| MB | 312, 563, 314 | 163, 140, 119 |

The earlier program also lacked some later work on content's streams, so not all of the working memory is this change's gain.

With [hubs](../docs/network.md#hubs) as well, one run each in turn, on four cores at a load of 250 to 330. The new program is a debug build, so its processor time cannot be compared.

| Primary, office, vessel, at work | 7106f08 | Now |
|---|---|---|
| Threads | 107, 101, 82 | 41, 41, 43 |
| MB | 408, 315, 363 | 131, 119, 103 |
| kB/s sent | 57.8, 4.0, 2.5 | 36.5, 4.0, 1.3 |
| An office's save at another: median and worst, s | 0.92, 1.57 | 0.67, 0.74 |

A run that shared its cores with eight other fleets took 3.0 and 6.2 s.

## What is left

- The streams for fresh saves never rest. They take about 2 MB for each pair of offices at once, and their windows can fill to several times that.
- The receiving end of a stream keeps its large window until the next message comes.
- One pacer for all of a site's links was not built. A slow site now trades with one hub, and four senders overflow a link by 1% in the pace's simulator. Nineteen still do by a fifth.
