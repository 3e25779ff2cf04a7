# Against 7106f08

## 07697c65

Beside 7106f08 and [96617ca](baseline.md), all driven by today's `hawser-bench`. The machine and method are [those below](#d8672704), in three rounds of 880 s with seeds 11401, 11402 and 11403.
`d` is `b` with `TMPDIR` on a virtual ext4 disk, which up to two benchmarks shared. **The second round was disturbed**: the processors waited for their host for 9, 957 and 78 s in 28,000.

The programs took turns on the same cores, and the two later ones changed places in the second round, except in the fleet of 20 and the drawings at 2 Mbit/s. Their standard catch-ups ran side by side instead.
That of 96617ca is longer than a round, so its three runs were made together on a machine with a load of 50 to 150, by an earlier `hawser-bench` with the same workload. They also gave the floors.

```sh
d 0-31 local save --files 500    # alone; then the rest side by side
b 0-7 fleet --sites 20 --files 4000 --operations 60000 --offices-apart
b 8-11 catch-up --floors DOWN,UP    # or on 12-15
b 8-11 drawings --megabytes 20 --from-shore --only together SAMPLE
d 16-23 local save crowd --files 500 --clients 300 --rates 0 --seconds 8
b 16-23 drawings --megabytes 40 --only together --from-shore --mbit 20 --round-trip-ms 150 SAMPLE
d 16-23 fast-links --nodes 3 --people --work text,edits --links port
b 24-25 fleet --sites 2 --files 4000 --operations 24000
b 26-28 freshness --situations return-behind-log --attributes --saves 30 --return-megabytes 15 --entries 150000
d 29-31 mount plain hawser --files 200 --samba 100000 --turns 1
d 29-31 mount hawser --busy --files 300 --turns 1
```

| Slow links | Floor, s | 96617ca | 7106f08 | 07697c65 |
|---|---|---|---|---|
| The standard catch-up, s | 153.6, 145.1, 154.8 | 806.3, 834.0, 813.0 | 182.0, 171.4, 181.3 | 170.4, 160.1, 170.6 |
| MB down | | 178.1, 182.0, 183.1 | 44.4, 41.8, 44.4 | 41.4, 39.0, 41.5 |
| And up | | 54.2, 54.6, 54.2 | 11.5, 11.2, 11.1 | 9.9, 9.5, 9.6 |
| The vessel's saves meanwhile, p99, ms | | 66, 58, 69 | 13.8, 34.6, 15.8 | 18.5, 38.2, 20.9 |
| When quiet | | 18, 19, 40 | 6.1, 6.0, 6.2 | 8.1, 8.1, 7.7 |
| Its opens meanwhile | | 8.1, 9.8, 9.7 | 6.7, 19.1, 6.8 | 7.7, 16.1, 8.1 |
| Its peak, MB | | 593, 574, 585 | 687, 690, 665 | 670, 673, 655 |
| Two sites, s | 70.2, 61.7, 58.5 | 243.5, 234.4, 222.9 | 92.0, 80.8, 75.7 | 83.0, 75.0, 70.0 |
| Upload over net change | | 5.58, 5.54, 5.07 | 1.57, 1.48, 1.40 | 1.32, 1.27, 1.20 |
| Slowest save to the vessel, s | | 190, 173, 174 | 78.3, 77.1, 71.3 | 3.6, 3.5, 2.5 |
| And from it | | 49.6, 43.7, 45.1 | 15.9, 16.4, 15.9 | 3.2, 2.3, 3.0 |
| The vessel's peak, MB | | 126, 122, 124 | 301, 299, 296 | 314, 312, 322 |
| Set-up: working apart, s | | 41, 39, 48 | 65, 63, 64 | 62, 90, 65 |
| 20 sites, s | 148.2, 139.3, 133.8 | Not run | All stopped for want of time | 188.4, 176.6, 174.8 |
| Upload over net change | | | | 1.41, 1.46, 1.43 |
| Slowest save to the vessel, s | | | | 7.1, 6.0, 7.1 |
| And from it | | | | 8.2, 8.2, 7.4 |
| The vessel's peak, MB | | | | 560, 549, 559 |
| The primary's | | | | 867, 844, 784 |
| Another office's | | | | 657, 643, 686 |
| Saves behind a log, to the vessel, p50, s | | 98.6, 104.5, 100.1 | 77.6, 17.9, 75.2 | 2.64, 2.58, 2.38 |
| Slowest | | 113.6, 116.0, 113.5 | 93.3, 92.8, 92.0 | 5.28, 4.40, 5.29 |
| From the vessel, p50 | | All over 120 | 3.72, 2.79, 4.12 | 3.61, 3.41, 2.94 |
| Slowest | | All over 120 | 74.1, 77.8, 10.3 | 5.63, 8.31, 7.47 |
| Drawings at 2 Mbit/s, s | 121, 121, 114 | Not run | All stopped for want of time | 55.5, 44.4, 46.2 |
| Bytes | | | | 0.36, 0.32, 0.35 |
| At 20 Mbit/s, s | 14, 15, 15 | Not run | 18.3, 18.6, 19.5 | 12.7, 12.5, 14.0 |
| Bytes | | | 1.18, 1.18, 1.21 | 0.52, 0.40, 0.42 |
| The sender's processor, s | | | 10, 10, 11 | 48, 49, 54 |
| Its peak, MB | | | 280, 278, 274 | 634, 699, 747 |

SAMPLE is a repository with 143 edits and some new files, drawn at random from 20 public ones, including those that the formats were tuned on.
With seed 11401, rsync took 167.4 s and 1.23 floors of bytes for all together. Syncthing was stopped for want of time.

| Each format alone, seed 11401 | Floor, s | Seconds | Bytes | rsync: seconds | Bytes |
|---|---|---|---|---|---|
| SolidWorks | 62 | 30.0 | 0.37 | 89.2 | 1.17 |
| Revit | 30 | 23.8 | 0.36 | 57.3 | 1.44 |
| Office | 20 | 32.9 | 0.40 | 37.1 | 1.38 |
| DWG | 7 | 12.8 | 0.82 | 22.0 | 1.88 |

| `fleet --offices-apart` on three cores, one run each | Seconds | Floor | The outage cost, s | Slowest save to the vessel, s |
|---|---|---|---|---|
| `--sites 3 --vessels 1 --files 4000 --operations 60000` | 176.4 | 148.2 | | 4.4 |
| `--sites 5 --files 2000 --operations 40000 --kill-hub` | 117.0 | 90.8 | 4.8 | 5.7 |
| The same with `--cut-hub` | 118.9 | 94.3 | 4.5 | 32.4, with those made at the hub while it was cut off |

| Three nodes on a disk | 96617ca | 7106f08 | 07697c65 |
|---|---|---|---|
| Text in port, s; floors of 3.94, 3.90, 4.09 | 10.17, 10.56, 9.95 | 19.69, 21.11, 22.13 | 13.80, 14.62, 12.02 |
| Bytes | 1.92, 1.81, 1.87 | 1.64, 1.63, 1.62 | 1.61, 1.67, 1.68 |
| Saves at shore meanwhile, p99, ms | 26, 28, 27 | 26, 22, 26 | 19, 43, 46 |
| At the vessel | 42, 83, 34 | 25, 25, 29 | 44, 59, 53 |
| When quiet | 8, 11, 9 | 12, 10, 12 | 10, 20, 12 |
| Opens at the vessel | 4.2, 7.3, 4.4 | 7.7, 6.6, 6.8 | 7.1, 10.6, 4.9 |
| The receiver's peak, MB | 214, 220, 215 | 296, 306, 301 | 772, 747, 663 |
| Edits in port, s; floors of 1.38, 1.37, 1.39 | 16.71, 17.79, 16.79 | 29.64, 34.07, 29.55 | 8.54, 11.88, 9.86 |
| Bytes | 11.9, 11.4, 11.9 | 1.07, 1.07, 1.06 | 1.06, 1.07, 1.05 |
| Saves at shore meanwhile, p99, ms | 21, 25, 20 | 30, 74, 29 | 31, 60, 31 |
| At the vessel | 27, 46, 41 | 31, 76, 28 | 69, 78, 45 |
| When quiet | 9, 10, 8 | 12, 10, 10 | 10, 34, 10 |
| Opens at the vessel | 3.3, 3.7, 3.3 | 9.3, 17.4, 7.9 | 8.6, 10.8, 8.5 |
| The receiver's peak, MB | 242, 246, 234 | 343, 333, 317 | 720, 682, 735 |
| On eight cores: a save at the leader, p50, ms | 7.37, 6.86, 7.65 | 7.37, 7.14, 8.27 | 7.31, 5.93, 7.79 |
| p99 | 9.58, 9.24, 10.97 | 9.93, 10.94, 14.00 | 13.92, 9.01, 12.38 |
| The disk's own p99 | 1.33, 1.73, 1.61 | 2.01, 2.63, 3.48 | 2.06, 1.89, 2.76 |
| At a follower, p99 | 10.29, 9.03, 13.86 | 10.22, 12.96, 13.63 | 17.81, 9.46, 17.30 |
| A crowd, saves a second | 1,587, 1,983, 1,752 | 1,026, 1,146, 988 | 1,889, 2,203, 1,787 |
| p99, ms | 432, 239, 256 | 434, 374, 422 | 298, 201, 265 |
| Alone on 32: a save at the leader, p50, ms | | 6.22, 5.70, 6.85 | 6.37, 5.40, 6.85 |
| p99 | | 9.29, 8.96, 9.90 | 9.42, 8.57, 9.89 |
| The disk's own p99 | | 1.00, 0.74, 1.32 | 0.79, 0.89, 0.99 |
| Processor for each, ms | | 12.0, 11.0, 13.3 | 10.6, 9.2, 11.5 |
| At a follower, p99 | | 8.33, 8.85, 9.90 | 9.86, 8.95, 10.18 |
| 300 files: `tar x`, s | 3.16, 2.94, 3.54 | 4.53, 3.99, 4.78 | 2.27, 2.10, 2.60 |
| `ls -lR` | 0.16, 0.15, 0.19 | 0.53, 0.55, 0.55 | 0.20, 0.15, 0.22 |
| `grep -r` | 0.17, 0.19, 0.21 | 0.35, 0.35, 0.37 | 0.25, 0.20, 0.24 |
| `cp -a` | 2.97, 3.02, 3.52 | 4.72, 4.96, 5.69 | 2.90, 2.54, 2.87 |
| `rm -rf` | 0.61, 0.65, 0.83 | 1.02, 1.21, 1.05 | 1.02, 0.82, 0.99 |
| `git add` | 3.70, 3.57, 3.98 | 5.25, 6.22, 5.40 | 4.84, 3.66, 5.56 |
| `git status` | 0.12, 0.09, 0.10 | 0.18, 0.26, 0.22 | 0.07, 0.06, 0.11 |
| 64 MiB by 4 KiB | 0.22, 0.13, 0.16 | 4.41, 5.20, 5.24 | 0.74, 0.63, 0.92 |
| 256 MiB by 128 KiB | 0.85, 0.50, 0.60 | 0.94, 1.01, 1.09 | 0.31, 0.22, 0.33 |

| Samba, s | On ext4 | 07697c65 |
|---|---|---|
| Save 50 MB | 0.65, 0.53, 0.56 | 0.94, 0.70, 0.77 |
| Open 50 MB | 0.70, 0.58, 0.56 | 0.72, 0.60, 0.64 |
| Copy 200 files in | 1.23, 1.18, 1.14 | 3.17, 3.05, 3.69 |
| Copy them out | 1.47, 1.49, 1.43 | 2.25, 2.15, 2.50 |
| List 100,000 names | 9.9, 10.7, 12.0 | 75.9, 86.1, 89.8 |
| dbench, for each 10 MB | 1.56, 1.56, 1.70 | 2.29, 2.30, 2.29 |

Every benchmark that was not stopped passed its check of the bytes. What is worse, none of it traced:

- **Text in port is slower than with 96617ca in every run**, and than with 5db7a61e, below. The first spends a third of the sender's processor. Threads that [give way](giving-way.md) may explain the second,
  and the slowest save fell from 261 ms to 78. The vessel's saves are still slower than with 7106f08.
- On one node a save's p99 is a third worse than with 7106f08, when quiet and in the two undisturbed catch-ups.
- Against 96617ca, a node needs up to 3.6 times the memory, and reading by 4 KiB, `rm -rf`, `grep -r` and `git add` are slower in every run.
- Office files alone took 33 s, where their bytes need 8.

## 58fd753e

What had not been measured yet. The machine and method are [those below](#d8672704), with seeds 11411, 11412 and 11413. The host was quiet: the processors waited for it for 3 to 42 s in some 25,000.
`d` is `b` with `TMPDIR` on a virtual ext4 disk. The programs took turns, but their two fleets of 20 ran side by side, on eight cores each.

```sh
b 0-7 fleet --sites 20 --returning 6 --files 5000 --operations 31000 --offices-apart
b 0-7 fast-links --links 20
for w in text edits small mix; do b 16-23 fast-links --links 100 --work $w; done
b 16-23 fast-links --links port --work text,edits,small
d 24-27 mount --busy --turns 1
d 24-27 mount plain hawser --files 200 --samba 100000 --turns 1
```

| Six vessels among 20 sites | 7106f08, two runs | 58fd753e |
|---|---|---|
| Floor, s | 153.0, 153.1 | 153.0, 153.1, 146.9 |
| Seconds | 271.6, 249.6 | 236.5, 225.3, 214.2 |
| The highest upload over net change | 7.66, 4.86 | 3.15, 2.59, 2.97 |
| A vessel's peak, MB | 1,610, 1,232 | 651, 550, 574 |
| The primary's | 2,311, 2,119 | 1,703, 1,596, 1,697 |
| Another office's | 1,751, 1,299 | 1,091, 1,258, 1,151 |
| Saves to the first vessel, p99, s | 216.2, 210.9 | 16.9, 40.0, 37.2 |
| Slowest | 234.6, 226.4 | 22.5, 51.9, 64.2 |
| From it, p99 | 84.1, 38.7 | 18.2, 39.9, 43.0 |
| Slowest | 86.3, 40.7 | 19.4, 67.8, 43.7 |

**The first vessel's downlink was mostly under half full for the first 25 to 60 s, in every run.** That of 7106f08 filled within 8 to 16 s. So [the idle start](return-to-a-fleet.md#what-is-left) was not only that machine's load,
though 20 sites still shared eight cores. The vessels received 1.18 to 1.23 times their change, so that start is much of the miss. It was not traced. Every note was readable everywhere.

| Fast links, s | Floor | 7106f08 | 58fd753e | rsync | Syncthing 2.0.15 |
|---|---|---|---|---|---|
| Text at 20 Mbit/s | 20.0 to 20.1 | 34.52, 33.33, 31.82 | 26.35, 26.35, 25.63 | 29.18 | 48.58 |
| Edits | 20.0 | 22.20, 22.98, 22.66 | 21.55, 22.11, 22.53 | 112.46 | 248.65 |
| Small files | 6.09, 5.93, 6.18 | 10.10, 10.27, 10.55 | 9.14, 9.18, 9.52 | 12.12 | 134.75 |
| The mix | 20.1 to 20.2 | 22.98, 23.07, 23.94 | 24.12, 23.43, 23.67 | 26.47 | 45.18 |
| Text at 100 | 20.0 | 36.48, 36.51, 36.05 | 25.69, 25.23, 25.76 | 29.54 | 46.56, 47.45 |
| Edits | 14.06, 13.81, 13.85 | 25.76, 28.84, 26.51 | 15.79, 16.32, 16.11 | 110.18 | 174.69 |
| Small files | 1.22, 1.19, 1.24 | 5.19, 6.09, 5.69 | 2.50, 2.77, 2.74 | 6.49 | 158.01 |
| The mix | 20.0 | 27.38, 24.51, 24.02 | 22.38, 22.67, 22.80 | 29.97 | 76.85 |
| Text at 1,000 | 3.95, 3.84, 4.00 | 16.12, 15.19, 16.95 | 10.91, 8.32, 9.60 | 18.53 | 16.15 |
| Edits | 1.41, 1.38, 1.39 | 23.95, 25.20, 27.64 | 4.37, 3.55, 4.61 | 38.39 | 22.37 |
| Small files | 0.12 | 2.51, 3.13, 3.07 | 1.53, 1.46, 1.65 | 2.18 | 106.66 |
| Text at 100: bytes | | 1.58, 1.59, 1.57 | 1.25, 1.23, 1.25 | 1.39 | 2.29, 2.30 |
| Its sender's processor, s | | 32, 32, 31 | 79, 102, 87 | | |
| Text at 1,000: bytes | | 1.63, 1.66, 1.64 | 1.62, 1.77, 1.66 | 1.38 | 2.22 |
| Its receiver's peak, MB | | 248, 233, 232 | 457, 542, 541 | | |
| The mix at 20: the vessel's saves, p99, ms | | 19, 16, 20 | 30, 30, 17 | | |
| At 100 | | 16, 14, 16 | 19, 23, 18 | | |

rsync had seed 11401, and Syncthing 11412 at 20 Mbit/s, 11413 at 100 and 11401 at 1,000. Below 1,000 they did all four kinds of work at once, Syncthing on four cores.
Its first try at 100 was stopped when only the text had ended. The mix in port did not fit the time.

| 3,000 files, s | ext4 | bindfs | GlusterFS | 7106f08 | 58fd753e |
|---|---|---|---|---|---|
| `tar x` | 0.38, 0.16, 0.16 | 7.74, 4.61, 4.52 | 24.1, 26.2, 31.3 | 40.6, 39.8, 35.3 | 22.1, 21.6, 20.6 |
| `ls -lR` | 0.06, 0.03, 0.03 | 1.50, 0.88, 0.86 | 0.39, 0.39, 0.36 | 6.36, 6.23, 5.86 | 1.66, 1.36, 1.25 |
| `grep -r` | 0.07, 0.06, 0.05 | 1.81, 0.86, 0.81 | 4.81, 4.55, 4.52 | 3.18, 3.17, 3.03 | 2.03, 1.90, 1.60 |
| `cp -a` | 0.52, 0.18, 0.15 | 6.82, 4.91, 4.51 | 24.3, 23.7, 25.6 | 43.5, 43.4, 42.4 | 25.1, 27.0, 25.4 |
| `rm -rf` | 0.14, 0.09, 0.09 | 1.33, 1.03, 0.90 | 4.45, 5.07, 5.52 | 8.95, 9.60, 8.35 | 8.12, 9.55, 9.47 |
| `git add` | 1.43, 1.29, 1.30 | 6.62, 6.06, 6.42 | 28.9, 33.3, 32.0 | 47.1, 44.4, 43.7 | 33.3, 38.6, 36.5 |
| `git status` | 0.03, 0.01, 0.01 | 0.12, 0.12, 0.12 | 1.28, 1.33, 1.06 | 0.60, 0.45, 0.48 | 0.34, 0.30, 0.25 |
| 64 MiB by 4 KiB | 0.02, 0.02, 0.02 | 0.24, 0.07, 0.06 | 0.03, 0.02, 0.02 | 4.68, 4.47, 4.14 | 0.54, 0.79, 0.57 |
| 256 MiB by 128 KiB | 0.04, 0.04, 0.04 | 0.26, 0.21, 0.22 | 0.04, 0.05, 0.04 | 0.89, 1.00, 0.92 | 0.25, 0.24, 0.23 |
| Samba: save 50 MB | 0.50, 0.51, 0.54 | | | | 0.73, 0.64, 0.62 |
| Open 50 MB | 0.57, 0.53, 0.56 | | | | 0.55, 0.58, 0.57 |
| Copy 200 files in | 1.12, 1.10, 1.11 | | | | 2.92, 3.08, 2.88 |
| Copy them out | 1.42, 1.39, 1.37 | | | | 1.95, 2.06, 1.83 |
| List 100,000 names | 8.99, 10.31, 9.72 | | | | 62.7, 66.9, 67.0 |
| dbench, for each 10 MB | 1.56, 1.56, 1.55 | | | | 2.28, 2.27, 2.28 |

### Other systems on slow links

One run each. None ended with the expected tree.

| | Seed | Floor, s | System | Seconds | MB down and up |
|---|---|---|---|---|---|
| `catch-up` | 11401 | 153.6 | rsync 3.5 | 442.3 | 96.9, 63.9 |
| | | | Unison 2.52 | 659.6 | 130.6, 68.7 |
| | | | Syncthing 2.0.15, on a loaded machine | 1,091.9 | 210.6, 64.1 |
| `fleet --sites 20 --files 10000 --operations 62000` | 11401 | 162.6 | rsync | 532.8 | 74.8, 21.6 |
| `fleet --sites 20 --files 1500 --operations 20000` | 11413 | 48.1 | 58fd753e, with `--offices-apart`; its tree was right | 64.1 | 14.2, 3.5 |
| | | | rsync | 148.3 | 18.4, 5.0 |
| | | | Syncthing | 187.5 | 27.6, 9.0 |

A run on the quiet machine could last 880 s. Syncthing spent 535 s of those on the set-up of `catch-up`, and 750 on that of the larger fleet, and was stopped in both.
So its `catch-up` is from a machine with a load of 150 to 240. Its bytes alone need 842 s, or 5.5 floors.
In a trial rsync failed a file's verification, probably because another run at the hub had replaced its basis. It now has three tries.

### A skewed crowd for five minutes

`d 16-31 local crowd --skewed --clients 300 --rates 2000 --seconds 300`, once, at 104d67e7, with seed 11401. **It did not keep up.** It made 1,957 saves a second, and counted from when each was due, the median took 5.6 s,
p99 31 s and the slowest 48 s. Every byte was right, and a node peaked at 1,111 MB. A save took 4.6 ms of processor, which makes nine of the 16 cores.
[Short runs in memory](crowds.md#calls-side-by-side) had a p99 of 30 ms at that rate. Here three nodes shared one virtual disk, and the machine's processors waited for their host for 639 s in 28,000. It was not traced, and 7106f08 was not run.

## 5db7a61e

The machine and method are [those below](#d8672704), with seeds 10301, 10302 and 10303. Runs of 7106f08 were stopped at 400 s, and the others at 383 to 393. `d` is `b` with `TMPDIR` on a virtual ext4 disk.
The benchmark had the commit "Find a fleet's floor while it catches up", without which a floor of 150 s did not fit. So `zstd` ran beside both programs, at the lowest priority.

**The host was not quiet.** The virtual processors waited for it for 4, 591 and 75 s in the runs of 7106f08, and for 1,361, 4 and 214 s in those of 5db7a61e, out of some 13,000.
So the first run of 5db7a61e and the second of 7106f08 were disturbed, and in the former bindfs too took up to twice as long. No run is left out.

```sh
b 0-3 fleet --sites 2 --files 10000 --operations 64000 &    # 48000 in the third pair, since 7106f08 had run out of time
b 4-12 fleet --sites 20 --files 5000 --operations 32000 --offices-apart &
(b 13-15 freshness --situations return-behind-log --attributes --saves 30 --return-megabytes 15 --entries 150000
 d 13-15 mount plain hawser --files 200 --samba 10000 --turns 1) &
(for w in text edits small; do b 16-23 fast-links --work $w --links 100; done
 d 16-23 mount bindfs hawser --busy --files 300 --turns 1
 b 16-23 fast-links --work text,edits,small --links port) &
(d 24-31 local save crowd --files 500 --clients 300 --rates 0 --seconds 8
 d 24-31 fast-links --nodes 3 --people --work text,edits --links port
 b 24-31 fast-links --work mix --links low-orbit
 b 24-31 fast-links --work mix --links port --size 0.6) &
wait    # each d also waited until no other was running
d 0-31 local save crowd --files 200 --clients 300 --rates 0 --seconds 5
```

| Fleets | Floor, s | 7106f08 | 5db7a61e |
|---|---|---|---|
| Two sites, s | 164.5, 159.3, 130.8 | 208.3, stopped, 161.5 | 191.4 (stopped before its check ended), 181.8, 146.6 |
| Download over net change | | 1.24, -, 1.21 | -, 1.11, 1.09 |
| Upload | | 1.38, -, 1.36 | -, 1.16, 1.18 |
| The vessel's peak, MB | | 390, -, 382 | -, 426, 393 |
| The primary's | | 388, -, 313 | -, 399, 366 |
| Slowest save to the vessel, s | | 201.7, -, 152.4 | -, 2.8, 4.6 |
| And from it | | 41.8, -, 34.4 | -, 4.0, 3.4 |
| Set-up: working apart, s | | 136, 173, 102 | 183, 120, 115 |
| 20 sites, s | 84.5, 86.9, 83.4 | 135.8, 145.3, 132.7 | 109.9, 107.6, 106.9 |
| Download over net change | | 1.42, 1.41, 1.43 | 1.22, 1.15, 1.16 |
| Upload | | 3.44, 3.90, 3.14 | 1.42, 1.34, 1.39 |
| The vessel's peak, MB | | 1,005, 995, 1,024 | 481, 451, 465 |
| The primary's | | 1,047, 954, 994 | 950, 903, 851 |
| Another office's | | 861, 849, 877 | 490, 650, 732 |
| Slowest save to the vessel, s | | 124.7, 128.0, 120.8 | 4.6, 4.2, 5.3 |
| And from it | | 48.8, 49.6, 48.8 | 7.9, 9.0, 8.4 |
| Set-up: working apart, s | | 45, 55, 39 | 61, 34, 41 |
| Saves behind a log, to the vessel, p50, s | | 13.16, 18.59, 84.46 | 2.37, 2.74, 2.51 |
| Slowest | | 93.55, 94.17, 96.85 | 4.07, 4.35, 6.98 |
| From the vessel, p50 | | 2.58, 2.25, 3.33 | 2.04, 2.95, 3.30 |
| Slowest | | 9.24, 36.41, 75.31 | 6.84, 8.56, 11.85 |

| Fast links | Floor, s | 7106f08 | 5db7a61e |
|---|---|---|---|
| Text at 100 Mbit/s, s | 20.0 | 39.67, 44.31, 37.62 | 28.14, 25.10, 25.96 |
| Bytes | | 1.59, 1.59, 1.58 | 1.33, 1.22, 1.25 |
| The sender's processor, s | | 34, 32, 32 | 61, 104, 94 |
| Edits at 100, s | 13.99, 13.85, 13.99 | 27.41, 25.92, 25.87 | 16.56, 16.20, 16.74 |
| Small files at 100, s | 1.23, 1.30, 1.20 | 5.78, 5.64, 4.39 | 3.01, 2.81, 2.73 |
| Text at 1,000, s | 4.00, 4.20, 3.90 | 14.61, stopped, 13.13 | 9.43, 9.71, 8.70 |
| Bytes | | 1.65, -, 1.66 | 1.69, 1.67, 1.74 |
| Edits at 1,000, s | 1.40, 1.39, 1.40 | stopped, stopped, 24.38 | 5.96, 4.14, 4.50 |
| Small files at 1,000, s | 0.12 | 3.48, stopped, 3.37 | 2.36, 1.93, 1.66 |
| Text at 1,000 on three nodes and a disk, s | 4.00, 4.20, 3.90 | 19.40, 19.18, 19.27 | 10.51, 8.84, 9.88 |
| Bytes | | 1.63, 1.61, 1.64 | 1.81, 1.75, 1.83 |
| Saves at shore meanwhile, p99, ms | | 25, 29, 25 | 240, 261, 47 |
| When quiet | | 8, 8, 13 | 41, 12, 15 |
| At the vessel | | 31, 29, 31 | 255, 199, 120 |
| When quiet | | 8, 10, 9 | 41, 11, 15 |
| Opens at the vessel, p99 | | 7.0, 7.5, 6.9 | 16.2, 7.6, 8.8 |
| When quiet | | 1.5, 1.6, 1.7 | 8.7, 1.6, 2.8 |
| Edits there, s | 1.40, 1.39, 1.40 | 27.87, 24.61, 24.90 | 11.09, 7.13, 7.92 |
| Saves at shore meanwhile, p99, ms | | 28, 27, 25 | 100, 57, 60 |
| When quiet | | 20, 8, 7 | 21, 9, 29 |
| At the vessel | | 26, 26, 27 | 91, 79, 92 |
| When quiet | | 19, 7, 8 | 20, 8, 25 |
| Opens at the vessel, p99 | | 8.2, 8.6, 8.6 | 26.5, 15.4, 17.9 |
| When quiet | | 2.5, 1.7, 1.7 | 3.7, 1.7, 5.3 |
| The mix in low orbit, s | 20.0 | 27.29, 26.38, 29.75 | 26.33, 24.84, 25.10 |
| Saves at the vessel meanwhile, p99, ms | | 20, 19, 23 | 58, 23, 40 |
| When quiet | | 6, 6, 6 | 16, 6, 10 |
| The mix in port, s | -, 4.42, 4.35 | stopped, stopped, stopped | stopped, 7.78, 8.93 |
| Saves at the vessel meanwhile, p99, ms | | | -, 103, 68 |

| One site | 7106f08 | 5db7a61e |
|---|---|---|
| On eight cores: a save at the leader, p50, ms | 5.97, 14.07, 6.09 | 6.67, 5.30, 10.13 |
| p99 | 13.64, 25.77, 11.19 | 10.98, 9.24, 36.10 |
| The disk's own p99 | 0.75, 3.81, 0.87 | 0.92, 0.76, 3.09 |
| At a follower, p99 | 14.82, 25.65, 9.43 | 9.86, 8.30, 41.64 |
| A crowd, saves a second | 1,034, 592, 1,155 | 2,322, 2,162, 1,581 |
| p99, ms | 405, 768, 404 | 200, 220, 393 |
| Alone on 32: a save at the leader, p50, ms | 5.79, 5.52, 6.23 | 5.12, 4.86, 6.58 |
| p99 | 8.32, 8.71, 10.76 | 14.68, 13.20, 13.89 |
| The disk's own p99 | 0.72, 0.84, 0.70 | 0.81, 0.74, 0.73 |
| Processor for each, ms | 11.3, 10.9, 12.4 | 22.2, 21.6, 24.3 |
| At a follower, p50 | 6.73, 6.34, 9.40 | 5.44, 4.74, 6.06 |
| p99 | 8.99, 8.39, 21.70 | 14.32, 11.30, 13.47 |
| A crowd, saves a second | 1,482, 1,426, 609 | 2,264, 4,083, 4,515 |
| p99, ms | 294, 325, 688 | 230, 156, 130 |

| The mount, s | bindfs, or Samba on ext4, beside 5db7a61e | 7106f08 | 5db7a61e |
|---|---|---|---|
| `tar x` | 0.64, 0.30, 0.37 | 3.73, 3.78, 3.56 | 5.16, 2.55, 2.49 |
| `ls -lR` | 0.08, 0.06, 0.07 | 0.48, 0.48, 0.45 | 0.19, 0.12, 0.17 |
| `grep -r` | 0.08, 0.06, 0.08 | 0.31, 0.30, 0.31 | 0.81, 0.22, 0.16 |
| `cp -a` | 0.78, 0.46, 0.53 | 5.21, 5.38, 4.90 | 4.96, 2.93, 2.28 |
| `rm -rf` | 0.10, 0.07, 0.07 | 0.94, 1.05, 1.00 | 1.31, 0.91, 0.87 |
| `git add` | 0.89, 0.63, 0.65 | 4.99, 4.68, 4.47 | 9.33, 4.09, 4.40 |
| `git status` | 0.05, 0.03, 0.02 | 0.20, 0.16, 0.14 | 0.16, 0.07, 0.08 |
| Reading 64 MiB by 4 KiB | 0.08, 0.07, 0.09 | 4.88, 4.26, 4.41 | 1.33, 0.54, 0.59 |
| 256 MiB by 128 KiB | 0.31, 0.26, 0.33 | 1.14, 1.18, 1.20 | 0.43, 0.26, 0.32 |
| Samba: Save 50 MB | 0.76, 0.51, 0.55 | 0.66, 0.71, 0.66 | 0.91, 0.73, 0.83 |
| Samba: Open 50 MB | 0.64, 0.51, 0.53 | 0.53, 0.56, 0.83 | 1.10, 0.60, 0.65 |
| Samba: Copy a project in | 1.51, 1.18, 1.19 | 4.26, 4.32, 3.91 | 9.33, 3.19, 4.15 |
| Samba: Copy it out | 2.02, 1.40, 1.38 | 2.17, 2.17, 2.13 | 6.18, 1.92, 1.92 |
| Samba: List 10,000 names | 1.31, 0.98, 1.19 | 12.10, 11.16, 11.27 | 24.39, 6.82, 6.93 |
| Samba: dbench, for each 10 MB | 1.79, 1.65, 1.81 | 2.31, 2.31, 2.31 | 2.31, 2.29, 2.28 |

What is worse, none of it traced:

- **Saves during a fast catch-up are slower than with 7106f08 in every run**, the undisturbed one too: two to ten times at p99 on three nodes, and twice over 250 ms. Six nodes shared eight cores and a disk,
  and now move the same bytes in half the time or less. [With 32 cores](port.md) the slowest took 58 ms. Opens during edits take twice as long.
- **A lone save on an idle machine has a worse p99 at the leader in every run**, and takes twice the processor. That is where [the log's thread polls](crowds.md#a-lone-save), which is the suspect. The p99 is the third slowest of 200.
- Text in port sends 9 to 12% more bytes on three nodes. Receivers peak at 370 to 760 MB, against 210 to 520.
- Saving 50 MB through Samba is slower in every run. In the disturbed run most commands on the mount were too.
- Against 26c2ca8b, below, edits and small files are slower at both rates, and so are `tar x` and large reads. The machine was busier this time, and on the mount 7106f08 was slower too.

dbench gave 2.28 to 2.31 for both programs whatever the load, so its six seconds probably end at the same place in its trace. It cannot tell them apart.
Every benchmark that was not stopped passed its check of the bytes.

## 26c2ca8b

The machine and method are [those below](#d8672704), with seeds 9201, 9202 and 9203, and 240 s for each run. `catch-up` has no size with a floor of a minute, so `fleet --sites 2` stands in for it.
`mount` and `local` had a virtual ext4 disk.

```sh
b 0-3 fleet --sites 2 --files 4000 --operations 24000 &
b 4-12 fleet --sites 20 --files 1500 --operations 12000 &
b 13-15 freshness --situations return-behind-log --attributes --saves 30 --return-megabytes 15 --entries 150000 &
(for w in text edits small; do b 16-23 fast-links --work $w --links 100; done; b 16-23 mount bindfs hawser --busy --files 300 --turns 1) &
(b 24-31 local save crowd --files 500 --clients 300 --rates 0 --seconds 8; for w in small text edits; do b 24-31 fast-links --work $w --links port; done) &
wait
```

| | Floor, s | 7106f08 | 26c2ca8b |
|---|---|---|---|
| Two sites, s | 58.4, 59.5, 66.1 | 76.2, 77.0, 86.9 | 73.2, 75.1, 82.1 |
| Upload over net change | | 1.51, 1.39, 1.40 | 1.33, 1.24, 1.21 |
| Slowest save to the vessel, s | | 69.4, 22.7, 81.1 | 5.4, 6.5, 5.2 |
| And from it | | 21.4, 20.5, 19.5 | 5.6, 4.0, 5.6 |
| 20 sites, s | 29.1, 30.5, 33.6 | 63.9, 61.9, 61.9 | 41.2, 41.7, 44.7 |
| Upload over net change | | 5.90, 7.17, 6.52 | 1.51, 1.66, 1.46 |
| The vessel's peak, MB | | 861, 874, 884 | 278, 269, 260 |
| The primary's | | 900, 861, 918 | 664, 562, 658 |
| Slowest save to the vessel, s | | 59.8, 56.8, 54.7 | 10.2, 8.5, 8.6 |
| And from it | | 30.0, 20.1, 42.1 | 4.3, 6.1, 5.5 |
| Saves behind a log, to the vessel, p50, s | | 13.92, 17.37, 17.81 | 2.43, 2.63, 2.77 |
| Slowest | | 96.97, 91.10, 84.97 | 12.06, 6.61, 9.74 |
| From the vessel, p50 | | 4.24, 2.83, 4.67 | 11.19, 3.47, 12.05 |
| Slowest | | 77.04, 80.06, 34.52 | 34.37, 31.13, 31.41 |
| Text at 100 Mbit/s, s | 20.0 | 39.92, 37.45, 36.10 | 25.75, 25.46, 25.56 |
| The sender's processor, s | | 34, 33, 31 | 82, 106, 106 |
| Edits at 100, s | 13.85, 13.74, 13.95 | 29.99, 27.53, 25.14 | 16.16, 15.88, 15.97 |
| Small files at 100, s | 1.27, 1.16, 1.20 | 4.33, 5.61, 6.72 | 2.52, 2.47, 2.48 |
| Text at 1,000, s | 4.11, 3.77, 3.88 | 16.38, 14.69, 14.14 | 8.79, 9.42, 10.53 |
| Bytes | | 1.63, 1.66, 1.65 | 1.68, 1.71, 1.59 |
| Edits at 1,000, s | 1.39, 1.37, 1.40 | 27.88, 25.64, 26.18 | 4.02, 4.16, 3.87 |
| The receiver's peak, MB | | 266, 254, 268 | 632, 657, 726 |
| Small files at 1,000, s | 0.12 | 3.88, 3.24, 2.79 | 1.40, 2.46, 1.64 |
| A save at the leader, p50, ms | | 7.52, 5.08, 5.97 | 7.50, 6.42, 6.12 |
| p99 | | 14.94, 8.38, 8.87 | 11.40, 11.66, 8.95 |
| At a follower, p99 | | 16.68, 8.96, 10.63 | 12.14, 10.84, 9.80 |
| A crowd, saves a second | | 938, 1,214, 1,178 | 1,792, 1,883, 1,918 |
| p99, ms | | 476, 352, 353 | 236, 231, 220 |
| `tar x`, s | | stopped, 3.40, 3.18 | 1.84, 2.37, 2.16 |
| `ls -lR` | | stopped, 0.36, 0.35 | 0.16, 0.23, 0.19 |
| `grep -r` | | stopped, 0.28, 0.26 | 0.26, 0.31, 0.29 |
| `cp -a` | | stopped, 3.83, 3.60 | 2.21, 2.79, 2.86 |
| `rm -rf` | | stopped, 0.81, 0.72 | 0.79, 0.83, 0.95 |
| `git add` | | stopped, 4.99, 4.24 | 3.55, 4.24, 5.05 |
| `git status` | | stopped, 0.18, 0.15 | 0.10, 0.10, 0.10 |
| 64 MiB by 4 KiB | | stopped, 4.17, 3.80 | 0.78, 0.85, 0.90 |
| 256 MiB by 128 KiB | | stopped, 0.89, 0.89 | 0.21, 0.26, 0.25 |

- **Saves from the vessel behind a log have a worse median in every run**, and the slowest takes over 30 s. That was not traced. Three sites shared three cores.
- Text at 1,000 Mbit/s is slower than d8672704 was, on other seeds: 8.8 to 10.5 s against 7.6 to 8.1. Its neighbours on the machine differed.
- A lone save, `grep -r`, `rm -rf` and `git add` gained nothing.
- The crowd ran while the other benchmarks were setting up.
- The first run of 7106f08 reached its limit in `mount`, and reported one more failure whose cause the summary does not show. All else ended, and passed its check of the bytes.

## d8672704

Release builds, on a 32-core AMD EPYC with 128 GiB that ran nothing else, with disks in memory. The programs took turns, three runs each, with seeds 8101, 8102 and 8103.
The `hawser-bench` of d8672704 drove both. To fit the time, the benchmarks ran side by side, and each run was stopped after 394 to 401 s.

```sh
b() { cores=$1; shift; TMPDIR=/dev/shm/run timeout -k 3 "$SECONDS_LEFT" taskset -c "$cores" hawser-bench --hawser "$PROGRAM" --seed "$SEED" "$@"; }
b 0-6 catch-up &
b 7-17 fleet --sites 20 --files 4000 --operations 24000 &
for link in 100 port; do for work in text edits small; do b 18-25 fast-links --work $work --links $link; done; done &
b 26-31 drawings --only together --megabytes 16 --mbit 2 &
b 26-31 freshness --situations return &
wait
```

Each cell has the three seeds in order. "Bytes" are those on the wire, in floors.

| | Floor, s | 7106f08 | d8672704 |
|---|---|---|---|
| Standard catch-up, s | unknown | stopped, stopped, stopped | stopped, 172.1, 173.0; all unchecked |
| Its set-up: writing the tree, s | | 109.9, 113.3, 118.8 | 85.3, 86.8, 85.4 |
| Its set-up: working apart, s | | 83.8, 85.2, 85.1 | 70.1, 70.5, 67.7 |
| 20 sites, s | 63.2, 60.0, 62.0 | 114.6, 99.1, 102.9 | 92.4, 85.0, 86.3 |
| In floors | | 1.81, 1.65, 1.66 | 1.46, 1.42, 1.39 |
| Upload over net change | | 3.26, 4.12, 3.82 | 1.63, 1.79, 1.82 |
| The vessel's peak, MB | | 982, 965, 952 | 396, 440, 399 |
| Median save to the vessel, s | | 24.0, 2.4, 2.1 | 1.9, 2.0, 2.0 |
| Slowest save to it, s | | 104.2, 87.7, 91.1 | 60.1, 60.6, 64.5 |
| Slowest save from it, s | | 80.1, 51.5, 50.3 | 27.3, 17.7, 6.8 |
| Its set-up: leaving port, s | | 8.5, 8.8, 8.9 | 26.8, 8.4, 27.8 |
| Text at 100 Mbit/s, s | 20.0 | 37.04, 36.57, 37.00 | 25.29, 25.71, 25.11 |
| Bytes | | 1.57, 1.57, 1.57 | 1.24, 1.25, 1.23 |
| The sender's processor, s | | 32, 31, 32 | 107, 87, 111 |
| Edits at 100, s | 13.99, 13.95, 13.77 | 26.12, 26.27, 25.05 | 16.03, 16.00, 15.91 |
| Small files at 100, s | 1.19, 1.25, 1.27 | 4.98, 5.34, 5.00 | 2.88, 2.90, 3.00 |
| Text at 1,000, s | 3.86, 4.07, 4.11 | 14.50, 16.30, 15.67 | 7.62, 8.09, 8.11 |
| Bytes | | 1.64, 1.63, 1.62 | 1.76, 1.73, 1.74 |
| Edits at 1,000, s | 1.40, 1.40, 1.38 | 23.34, 27.51, 24.92 | 4.49, 4.22, 4.06 |
| Small files at 1,000, a second | | 10,765, 10,646, 10,942 | 14,393, 14,882, 15,262 |
| Made-up zip and gzip files, s | 106, 108, 109 | 121.3, 122.8, 124.7 | 27.0, 28.3, 32.1 |
| Bytes | | 1.08, 1.08, 1.08 | 0.18, 0.15, 0.19 |
| The sender's processor, s | | 5, 5, 5 | 54, 64, 58 |
| The sender's peak, MB | | 189, 183, 180 | 749, 889, 736 |
| Saves after a return, to the vessel, p50, s | | 2.26, 2.24, 2.38 | 2.08, 2.31, 2.09 |
| p99 | | 10.28, 11.72, 8.88 | 7.72, 5.53, 6.70 |
| From the vessel, p50 | | 2.15, 2.11, 2.59 | 1.87, 2.07, 1.87 |
| p99 | | 20.25, 10.22, over 120 | 8.13, 6.65, 7.65 |

### What failed, and what is worse

- **The standard catch-up gave no comparison.** On seven cores its set-up and quiet phase left 7106f08 at most 150 s, and d8672704 at most 190 s.
  All six runs were stopped before the check of the bytes had ended, so there is no floor and no count of conflict copies.
  Seed 8101 had not caught up by then, so it may be slower than the two that had. All other benchmarks ended and passed their checks.
- Twenty sites miss the target for the upload in every run, and the slowest save to the vessel still takes a minute.
- Leaving port, which restarts all 20 sites, took 19 s longer in two runs of three. That was not traced.
- Text at 1,000 Mbit/s sends 7% more bytes. Text at 100 costs its sender about three times the processor, and archives eleven times, with four times the memory.
- Nodes peak up to 140 MB higher in `fast-links`.

Made-up archives gain more than [real files](patches.md) do, and their floor does not unpack them. In `fast-links`, both sites and the link shared eight cores.

### The standard catch-up, checked

`--seed 1 catch-up` was then run once for each program, side by side on a machine that also ran tests, with a debug build of db188143. Both passed the check of every byte, and both ended with the
35 expected conflict copies and no needless one. They took 185.4 s (7106f08) and 180.6 s, which says only that nothing grew much slower. They were stopped before their floors were found; that seed's was 153 s.

The same seed took 176.6 s at de8786ba, in one run of a release build beside the tests. Every byte was checked, and there were again 35 copies, all expected.
