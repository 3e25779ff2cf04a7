# Superseded versions at sea

## The problem

An office rewrote 50 files of 300 kB twenty times, between imports, while a vessel was away. At 2 Mbit/s the vessel then took in 32.8 MB for a change of 15 MB, in 140 s for a floor of 60
(`COUNT=100000 tools/bench/stalls/superseded-versions-cross-the-link.sh`).

While a long log arrives, 128 versions are asked for at once, to keep the link busy. They were the first of each file. A job that had begun was always finished, so that a file which is saved faster than it can be sent still advances.
So the first version of each file crossed, and then the last.

## Options

| Option | Why not, or why |
|---|---|
| Hold back by bytes, and not 128 versions | An earlier trial of a wider hold-back spared only 1 to 29%. The log has the link before any content, so an early version costs time only once the log is in |
| Give up every job that is superseded | A busy file would never arrive |
| Give up a job whose successor was saved before link-up | With a link for minutes a day, each day's backlog would begin a large file anew |
| **Likewise, only if the job was taken on while this backlog arrived** | Chosen. A backlog ends, and a job that has lost its source once is finished as before |
| Let the sender refuse what it knows to be superseded | It has the whole log, so nothing would be wasted, and no hold-back be needed. It needs a new ask and a level. Not built |

The successor must be the same author's, and be stored or have its author in reach. What the tree still wants, such as a pinned version or the one that the primary holds, is never given up. So a version stays alive as before.

A cancelled ask is answered with "I lack it". That went to the file's next job, which has the same key, and made it leave its source. The asks are now marked as withdrawn.

With both, 15.9 MB crossed in 75 s: **1.25 floors, from 2.33**. That is one run each, in the dev profile, on two cores at a load of about 250, with the files and the number of names checked.
The fault with cancelled asks was found by reading, and was not measured by itself.

## The fleet's 1.26 floors: not improved

One run of `hawser-bench --seed 11 fleet --sites 2 --files 4000 --operations 24000` before this change, on two cores at a load of 200 to 250, took 88.8 s for a floor of 66.4.

| | Seconds | Floors |
|---|---|---|
| The net change, 16.6 MB | 66.4 | 1 |
| The other 2.9 MB that crossed | 11.7 | 0.18 |
| An idle link in the first four seconds, while it opens | 3.6 | 0.05 |
| An idle link in the next sixteen, while the log is replayed | 5.3 | 0.08 |
| The rest | 1.8 | 0.03 |

So a link that was always full would still take 1.18 floors, and filling it during the replay could gain 0.08 at most. It would be filled with versions that may yet be superseded, and
[holding those back](return-to-a-fleet.md) was the largest gain in larger fleets. It was not tried. The target of 1.1 needs fewer bytes, and the sender's refusal above is the next thing to build.

## A cost that a tester found

A vessel saved 20 MB, then 60,000 names, then 20 MB again, and sailed half-way at 10 Mbit/s. Before, the office had the first version after 21 MB and the last after 42.
Now it has the last after 27 MB, but between 21 and 27 it has neither, and shows the file from before the voyage. That is one run of each.
