# Three nodes on three machines

## The question

Every figure for a site of three nodes comes from one machine, where the nodes and their clients share the processors, one kernel and one virtual disk.
[A crowd](crowds.md#calls-side-by-side) then gets 2,300 to 4,500 saves a second, and [edits in port](port.md#rooflines) cannot take under three floors, since that disk is written three times.

What does such a site sustain, in saves and in catch-up at a gigabit, when each node has its own disk and cores? And does it keep every acknowledged save when one node, and then all three, lose power at that peak?
[The earlier power cuts](power-loss.md) came at 60 saves a second.

Four machines of eight cores are the fewest that can say: three for the site, and one for the site that it catches up with. `scripts/bench-machines` runs on each.

    scripts/bench-machines saves|text|edits|load|resume|check --hosts A B C [D] --me N --seed 101 --hawser PROGRAM --bench hawser-bench --data DIR --records DIR --mount DIR

## The machines

Virtual AMD EPYC machines, each with ext4 on a loop device. Their traffic went through tunnels that use their own cores, with a round trip of about 1 ms inside the site. Such machines' speeds can differ by half.
Shore had one node, 1,000 Mbit/s and 10 ms. The clients ran on the nodes. "Now" is a release build of b8943d7b.

**There is one run of each program, and not three.** The second pair [failed for a fault in the script](#what-went-wrong), and the machines were then needed for something else.

## Saves

| 16 KB each; a crowd lasts 10 s. Three figures are the leader's and the followers' | 7106f08 | Now |
|---|---|---|
| 300 clients, saves a second | 2,230 | 3,762, and 4,671 on seed 102 |
| Their p99, ms | 176, 231, 176 | 113, 113, 135, and 84, 88, 97 |
| Skewed, at half of that rate | 1,113 | 1,874 |
| Their p99 | 102, 311, 114 | 56, 61, 101 |
| A lone save: median | 11.8, 14.4, 12.3 | 10.5, 12.6, 11.6 |
| p99 | 70.0, 30.3, 17.2 | 15.7, 22.7, 19.3 |
| The plain disk's p99 | 1.3, 1.6, 2.9 | 1.8, 1.7, 4.3 |

Every node read every byte of the crowds' files. We had expected that sharing one kernel and disk held a crowd back. **It did not**: three machines do about what one of 32 cores does.
The targets of 10,000 a second, of 50 ms when skewed, and of three times the disk are all missed.

## Catch-up

| 2,000 MB, with people saving at every node | Text: 7106f08 | Now | Edits: 7106f08 | Now |
|---|---|---|---|---|
| Seconds from link-up | 34.8 | 10.7 | 21.1 | 9.0 |
| In floors, which other seeds put at 4.0 and 1.4 s | 8.7 | 2.7 | 15 | 6.4 |
| The vessel's saves: median, ms | 21, 26, 25 | 18, 17, 22 | 25, 30, 31 | 34, 32, 38 |
| When quiet | 14, 19, 17 | 15, 13, 17 | 18, 19, 21 | 12, 13, 14 |
| The slowest | 67, 74, 69 | 55, 49, 56 | 69, 99, 96 | 269, 71, 75 |
| The vessel's peak memory, MB | 309, 202, 202 | 530, 310, 362 | 323, 188, 205 | 556, 260, 266 |

Every node read every byte. Edits gained nothing from a disk for each node. We did not measure what the tunnels and the loop devices can carry, so the bound is not known.
One save during edits took over 250 ms, and their median is worse than with 7106f08.

## Power loss

300 clients saved flat out. After 4 s the leader lost power, with its unsynced writes, and was started again. About 12 s later all three lost power, and were started with nothing but `hawser serve`.
The clients recorded each save as it returned, on a disk that kept its power.

| | 7106f08 | Now |
|---|---|---|
| Saves a second before the second cut | 1,500 | 4,200 |
| The restarted node's clients saved again after | Not within the 12 s | 7 s |
| All three served again after, s | 5.6 | 4.3 |
| Acknowledged saves | 37,847 | 83,563 |
| **Lost or wrong, on any of the three** | **0** | **0** |

## What went wrong

Two runs in a row had the same part and seed, so the names of their records were alike, and two machines seem to have read the earlier run's tokens. From then on the four were out of step, with different releases. The names now include the program.

That showed a fault which is **not mended**. A new node that has run, but has not yet been added to its site, looks for its neighbours only once at its next start (`find` in `node/src/neighbours.rs`).
If none answers just then, it waits with "has not heard from []" until it is started again. It has taken no saves by then, and the site works without it. Two nodes on one machine show it too.
