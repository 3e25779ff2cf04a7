# The figures of 0.2, beside earlier versions

These are the full tables behind [the manual's page](../docs/performance.md). 7106f08 is release 0.1.0.

Each benchmark starts a real fleet in [the lab](../docs/lab.md), uses it only through its mounts and its command line, and checks the result byte for byte.
Wire bytes are IP bytes counted by the lab, outside Hawser, with headers, acknowledgements and lost packets.

```sh
make bench                          # the standard catch-up
scripts/install-bench-tools         # once: rsync, Syncthing, Unison, and real files from Debian packages
target/release/hawser-bench --help  # the rest, as root
```

`--system rsync|syncthing|unison` measures another system, and `--hawser PATH` another build. `TMPDIR` says where the nodes' disks go.

**Catch-up** is the time from link-up until every earlier save is readable and committed everywhere. Its **floor** is the time that the link needs for the net change
under `zstd -19 --long --patch-from`, in the heavier direction. A ratio means little when the floor is under a minute.

Unless a section says otherwise, "now" is commit 07697c65. Beside it are the previous release, 7106f08, and the first commit that did the whole job, 96617ca: three runs each in turn, on new data, with the range given.
The benchmarks ran side by side on a virtual 32-core AMD EPYC, each on cores of its own. Each site had one node, with its disk in memory.
**Other tenants of the host disturbed one round of the three.** It is included, and [the journal](against-7106f08.md) has every run.
Other figures are marked: † on a loaded machine, and ‡ on a quiet one. Most are single runs of earlier commits.

## What is worse

Than in 7106f08:

- [A vessel's saves during a catch-up in port](#fast-links) take up to 2.3 times as long at p99. In the standard catch-up, and when quiet before it, they take a third longer.
- On fast links a receiver needs up to 2.6 times the memory. Text costs its sender up to 3.2 times the processor at 100 Mbit/s.
- [Drawings](#files-that-are-compressed-inside) cost their sender five times the processor, and up to 2.7 times the memory.

Than in 96617ca:

- Text in port takes a fifth to two fifths longer, and saves and opens during edits there up to three times as long.
- A node needs up to 3.6 times the memory.
- Reading by 4 KiB takes three to six times as long. `rm -rf`, `grep -r`, `ls -lR` and `git add` take up to two thirds longer.

## What misses its target

| | Target | Now |
|---|---|---|
| A vessel among 20 sites | 1.25 floors, at a floor of 150 s | [1.27 to 1.31](#a-vessels-return), at 134 to 148 s |
| Six together | 1.3 floors | 1.46 to 1.55 |
| A vessel's upload | 1.3 times its net change, and 4% of what it receives | Met by one. Among six, up to 3.2 times, where 1.8 would do |
| A return among 100 sites | As among 20 | [1.24 to 1.39, if it ends](#a-hundred-sites) |
| A vessel among 100 sites at light work | Sends 1.5 kB/s | 2.0‡ |
| An office's memory | 250 MB | 275‡ there. Among 20 sites, up to 870 when one vessel returns, and 1,700 when six do |
| A small save after link-up, p99 | 10 s | Met when one vessel returns among 20. With six, 17 to 43 s, and 22† in [a working month](#a-working-month) |
| Text | 1.3 floors | [1.28 to 1.32](#fast-links) at 20 Mbit/s, and 2.2 to 2.8 at 1,000 |
| Edits at 1,000 Mbit/s | 1.5 floors | 2.6 to 3.3 |
| Both at 1,000 on three nodes and a disk, with people saving | The same | 2.9 to 3.7, and 6.2 to 8.7 |
| Small files | 1.3 floors, or 40,000 a second | 1.5 at 20 Mbit/s, 2.0 to 2.3 at 100, and 18,000 to 21,000 a second at 1,000 |
| A mix at four sites | 1.25 floors | [1.24 to 1.32 in low orbit, and 1.8 to 2.1 in port](against-7106f08.md#5db7a61e)‡ |
| Saves and opens in port, p99 | 1.5 times quiet | 1.6 to 7.2 times |
| Replaying the log | 100,000 entries a second, and half while people save | [21,000 and 12,900](port.md#the-log)‡ on eight cores. [Ten million in 30 million files](port.md#towards-ten-million-operations): 10,300†, in 1.4 GB |
| Reclaiming | Costs what was deleted | [A sweep reads the whole index](forty-terabytes.md), but is put off until enough is deleted |
| Real drawings at 20 Mbit/s | 0.7 floors, at a floor of 100 s | [0.85 to 0.92](#files-that-are-compressed-inside), at 15 s |
| New soundings | 0.55 floors | 0.59 to 0.61†; met in bytes |
| A durable save of 16 KB, p99 | 3 times ext4 | [4.5 to 16 times](#saves-on-three-nodes) |
| Saves on three nodes | 10,000 a second on 32 cores | [3,800 to 4,700](#three-machines)‡ on 24 |
| With skewed traffic, for five minutes | p99 under 50 ms at 5,000 a second | [31 s at 2,000](#saves-on-three-nodes)‡ |
| Everyday commands, and reading by 4 KiB | 1 to 3 times bindfs | [All missed](#the-mount): 1.5 to 9 times |
| Large reads | 1,500 MiB/s | 780 to 1,140 |
| Copying a project in through Samba | Twice ext4 | [2.6 to 3.2 times](#samba). Clients get no leases |

Not measured:

- One vessel among 20 sites, and drawings at 2 Mbit/s, in turn with the older programs. Syncthing on these drawings.
- `fast-links` on three nodes below 1,000 Mbit/s, and other systems in low orbit or on the mix in port.
- 40 TB.

## A vessel's return

A vessel has 2 Mbit/s, 600 ms and 1% loss, and returns while all sites work.
The standard catch-up, `make bench`, has two sites, 100,000 files and 60,000 operations, for a floor of 145 to 155 s. The two later programs ran side by side, on four cores each.

| | Seconds | Floors | MB to the vessel | And from it |
|---|---|---|---|---|
| **Now** | **160 to 171** | **1.10 to 1.11** | 39 to 41 | 9.5 to 9.9 |
| 7106f08 | 171 to 182 | 1.17 to 1.19 | 42 to 44 | 11.1 to 11.5 |
| 96617ca† | 806 to 834 | 5.2 to 5.7 | 178 to 183 | 54 to 55 |
| rsync 3.5, both ways at once, with `--compress --fuzzy --update` | 442 | 2.9 | 97 | 64 |
| Unison 2.52, over its own socket, which does not compress | 660 | 4.3 | 131 | 69 |
| Syncthing 2.0†, compressing everything, and restarted when the link returns | 1,092 | 7.1 | 211 | 64 |

The other systems had one run each, on the first run's data, and none ended with the expected tree. `tools/bench/src/testbed` has their options.

```sh
hawser-bench fleet --sites 2 --files 4000 --operations 24000                                  # on 2 cores
hawser-bench fleet --sites 20 --files 4000 --operations 60000 --offices-apart                 # on 8
hawser-bench fleet --sites 20 --returning 6 --files 5000 --operations 31000 --offices-apart   # on 8
```

| | | Seconds | Floors | Upload over net change | The slowest small save, s | A vessel's peak, MB |
|---|---|---|---|---|---|---|
| Two sites | 96617ca | 223 to 244 | 3.5 to 3.8 | 5.1 to 5.6 | 173 to 190 | 126 |
| | 7106f08 | 76 to 92 | 1.29 to 1.31 | 1.40 to 1.57 | 71 to 78 | 301 |
| | **Now** | 70 to 83 | **1.18 to 1.22** | 1.20 to 1.32 | 3.0 to 3.6 | 322 |
| One among 20 | **Now** | 175 to 188 | **1.27 to 1.31** | 1.41 to 1.46 | 7.4 to 8.2 | 560 |
| Six among 20 | 7106f08, two runs | 250 to 272 | 1.63 to 1.78 | Up to 7.7 | 226 to 235 | 1,610 |
| | **58fd753e** | 214 to 237 | **1.46 to 1.55** | Up to 3.2 | 23 to 68 | 651 |

With about half that backlog, one vessel among 20 took 7106f08 [1.59 to 1.67 floors](against-7106f08.md#5db7a61e).
In [single runs](against-7106f08.md#07697c65), three sites took 1.19 floors of 148 s, and killing or cutting off a vessel's hub among five cost under 5 s.
With `--sites 20 --files 1500 --operations 20000`, a floor of 48 s, Hawser took 1.33 floors‡, rsync 3.1 and Syncthing 3.9, on the same data and machine. Neither of those ended with the expected tree.

### A hundred sites

`hawser-bench --hosts ... fleet --sites 100 --files 10000 --operations 64000`, on 13 virtual machines of eight cores. These are [single runs of several commits](a-hundred-sites.md).
One vessel took 1.24 and 1.28 floors.
Six took 1.39, with `--returning 6 --operations 30000`. The slowest small save took 204 s.

In `steady --sites 100 --seconds 60 --idle-seconds 120`, a save is at all sites of a machine within 3.7 s at p99, and an idle vessel costs 5.1 MB a day.

## Fresh saves

`hawser-bench freshness --situations return-behind-log --attributes --saves 30 --return-megabytes 15 --entries 150000`, with three sites on three cores:
seconds until a small save that is made after link-up is readable at the other end, behind a long log and a backlog of content.

| | 96617ca | 7106f08 |
|---|---|---|
| To the vessel: median | 99 to 105 | 18 to 78 |
| Slowest | 113 to 116 | 92 to 93 |
| From it: median | Over 120 | 2.8 to 4.1 |
| Slowest | Over 120 | 10 to 78 |

A save waits for the log before it, as it did at 7106f08. This release has not been measured.

## Fast links

`hawser-bench fast-links --work text|edits|small|mix --links 20|100|port`, with all sites and the link on the same eight cores. The floors are short, so starting and finishing weigh much.
The other systems had one run each, and below 1,000 Mbit/s Syncthing had four cores.

| Seconds | Mbit/s | Floor | 7106f08 | 58fd753e | rsync | Syncthing 2 |
|---|---|---|---|---|---|---|
| Large compressible files | 20 | 20.0 | 31.8 to 34.5 | **25.6 to 26.4** | 29.2 | 48.6 |
| | 100 | 20.0 | 36.1 to 36.5 | **25.2 to 25.8** | 29.5 | 47.5 |
| | 1,000 | 3.9 | 15.2 to 17.0 | **8.3 to 10.9** | 18.5 | 16.2 |
| Scattered edits of a model | 20 | 20.0 | 22.2 to 23.0 | 21.6 to 22.5 | 112 | 249 |
| | 100 | 13.9 | 25.8 to 28.8 | **15.8 to 16.3** | 110 | 175 |
| | 1,000 | 1.4 | 24.0 to 27.6 | **3.6 to 4.6** | 38.4 | 22.4 |
| 30,000 small files and edits | 20 | 6.1 | 10.1 to 10.6 | **9.1 to 9.5** | 12.1 | 135 |
| | 100 | 1.2 | 5.2 to 6.1 | **2.5 to 2.8** | 6.5 | 158 |
| | 1,000 | 0.1 | 2.5 to 3.1 | **1.5 to 1.7** | 2.2 | 107 |
| A mix at four sites, with people saving | 20 | 20.1 | 23.0 to 23.9 | 23.4 to 24.1 | 26.5 | 45.2 |
| | 100 | 20.0 | 24.0 to 27.4 | 22.4 to 22.8 | 30.0 | 76.9 |

With `--nodes 3 --people --links port`, and one virtual ext4 disk under all six nodes:

| | 96617ca | 7106f08 | Now |
|---|---|---|---|
| Text, s | **10.0 to 10.6** | 19.7 to 22.1 | 12.0 to 14.6 |
| Edits, s | 16.7 to 17.8 | 29.6 to 34.1 | **8.5 to 11.9** |
| A save at the vessel meanwhile, p99, ms | 27 to 83 | 25 to 76 | 44 to 78 |
| The receiver's peak memory, MB | **214 to 246** | 296 to 343 | 663 to 772 |

## Files that are compressed inside

`hawser-bench drawings --megabytes 20 --from-shore REPOSITORY...` replays real edits at 2 Mbit/s, on four cores. These are from 20 public git repositories, including those that Hawser was tuned on.
Each format alone had one run, as had rsync.

| Floors | The floor, s | Time | Wire bytes | rsync: time | Wire bytes |
|---|---|---|---|---|---|
| All together | 114 to 121 | **0.37 to 0.46** | 0.32 to 0.36 | 1.38 | 1.23 |
| SolidWorks | 62 | 0.48 | 0.37 | 1.43 | 1.17 |
| Revit | 30 | 0.80 | 0.36 | 1.93 | 1.44 |
| Office | 20 | 1.61 | 0.40 | 1.81 | 1.38 |
| DWG | 7 | 1.96 | 0.82 | 3.38 | 1.88 |

With `--megabytes 40 --only together --mbit 20 --round-trip-ms 150`, on eight cores, they take 0.85 to 0.92 floors, against 1.27 to 1.28 for 7106f08.
On [other samples](patches.md#results-with-context-mixing)† at 2 Mbit/s, 7106f08 took 1.16 to 1.24 floors, and Syncthing 2 sent 1.4 to 2.6. Repositories that nothing was tuned on took Hawser 0.44.

## Saves on three nodes

`hawser-bench local save crowd --files 500 --clients 300 --rates 0 --seconds 8` makes durable saves of 16 KB, on eight cores and one virtual ext4 disk. The disk's own p99 was 1.3 to 3.5 ms.

| | 96617ca | 7106f08 | Now |
|---|---|---|---|
| One client at the leader: median, ms | 6.9 to 7.7 | 7.1 to 8.3 | 5.9 to 7.8 |
| p99 | 9.2 to 11.0 | 9.9 to 14.0 | 9.0 to 13.9 |
| p99 on an idle machine, where the disk's is about 1 | | 9.0 to 9.9 | 8.6 to 9.9 |
| 300 clients: saves a second | 1,590 to 1,980 | 990 to 1,150 | 1,790 to 2,200 |
| p99, ms | 239 to 432 | 374 to 434 | 201 to 298 |

In `local crowd --skewed --clients 300 --rates 2000 --seconds 300`, on 16 cores, [the site falls behind](against-7106f08.md#a-skewed-crowd-for-five-minutes)‡: the median save ends 5.6 s after it was due.
When the leader fails under `failover --clients 100 --seconds 3`, [the longest call takes 1.5 s](crowds.md#a-minute-away)†.
A node that was paused for a minute saves after 4.3 s‡, in `local crowd --clients 300 --rates 4000 --seconds 68 --away 60`.

### Three machines

`scripts/bench-machines` gives each node a virtual machine with eight cores and its own disk. There is [one run of each program](separate-machines.md).

| | 7106f08 | b8943d7b |
|---|---|---|
| 300 clients: saves a second | 2,230 | 3,762, and 4,671 on another seed |
| Text, and edits, in port, s | 34.8, 21.1 | 10.7, 9.0 |
| Saves lost when all three lose power at peak | 0 of 37,847 | 0 of 83,563 |

## A working month

`hawser-bench month --next PROGRAM` has 60 nodes and 2,400 simulated users. In [one run](working-month.md)† of 5ab90205 no save was lost, and all ended with one tree.

| | |
|---|---|
| Catch-up after three weeks and 20,000 operations, at 2 Mbit/s | 152 s |
| After three days: at 2 Mbit/s; in low orbit or port; the primary | 32 to 38; 8 to 15; 42 s |
| A small save reaches a vessel, median | 2 s |
| A save, and an open, p99 | 332 and 28 ms |
| A site received; sent | 38 to 73; 4 to 302 MB |
| A node's processor; peak memory; disk | 66 to 409 s; 330 to 1,612; 590 to 677 MB |

In `soak --rate 600 --rounds 1100`, a node's memory levels off at 1.07 GB†, after 1.3 million saves.

## The mount

`hawser-bench mount --busy --turns 1`, with 3,000 files, on three nodes, four cores and a virtual disk.

| Seconds: median (worst) | ext4 | bindfs | GlusterFS | 7106f08 | 58fd753e |
|---|---|---|---|---|---|
| `tar x` | 0.16 | 4.6 | 26.2 | 39.8 (40.6) | 21.6 (22.1) |
| `ls -lR` | 0.03 | 0.88 | 0.39 | 6.2 (6.4) | 1.4 (1.7) |
| `grep -r` | 0.06 | 0.86 | 4.5 | 3.2 (3.2) | 1.9 (2.0) |
| `cp -a` | 0.18 | 4.9 | 24.3 | 43.4 (43.5) | 25.4 (27.0) |
| `rm -rf` | 0.09 | 1.0 | 5.1 | 9.0 (9.6) | 9.5 (9.5) |
| `git add` | 1.3 | 6.4 | 32.0 | 44.4 (47.1) | 36.5 (38.6) |
| `git status` | 0.01 | 0.12 | 1.3 | 0.48 (0.60) | 0.30 (0.34) |
| Reading 64 MiB by 4 KiB | 0.02 | 0.07 | 0.02 | 4.5 (4.7) | 0.57 (0.79) |
| 256 MiB by 128 KiB | 0.04 | 0.22 | 0.04 | 0.92 (1.00) | 0.24 (0.25) |

## Samba

`hawser-bench mount plain hawser --files 200 --samba 100000 --turns 1`, on three nodes and three cores. The client has 1 Gbit/s and 1 ms. dbench runs for only 6 s, so its figure is coarse.

| Seconds: median (worst) | Samba on ext4 | Now |
|---|---|---|
| Save 50 MB | 0.56 (0.65) | 0.77 (0.94) |
| Open 50 MB | 0.58 (0.70) | 0.64 (0.72) |
| Copy a project in | 1.18 (1.23) | 3.17 (3.69) |
| Copy it out | 1.47 (1.49) | 2.25 (2.50) |
| List 100,000 names | 10.7 (12.0) | 86 (90) |
| dbench, for each 10 MB | 1.56 (1.70) | 2.29 (2.30) |

## Earlier releases

[The journal](first-figures.md) has what has not been measured again: large files and flapping links.
