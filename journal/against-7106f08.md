# d8672704 against 7106f08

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

## What failed, and what is worse

- **The standard catch-up gave no comparison.** On seven cores its set-up and quiet phase left 7106f08 at most 150 s, and d8672704 at most 190 s.
  All six runs were stopped before the check of the bytes had ended, so there is no floor and no count of conflict copies.
  Seed 8101 had not caught up by then, so it may be slower than the two that had. All other benchmarks ended and passed their checks.
- Twenty sites miss the target for the upload in every run, and the slowest save to the vessel still takes a minute.
- Leaving port, which restarts all 20 sites, took 19 s longer in two runs of three. That was not traced.
- Text at 1,000 Mbit/s sends 7% more bytes. Text at 100 costs its sender about three times the processor, and archives eleven times, with four times the memory.
- Nodes peak up to 140 MB higher in `fast-links`.

Made-up archives gain more than [real files](patches.md) do, and their floor does not unpack them. In `fast-links`, both sites and the link shared eight cores.

## The standard catch-up, checked

`--seed 1 catch-up` was then run once for each program, side by side on a machine that also ran tests, with a debug build of db188143. Both passed the check of every byte, and both ended with the
35 expected conflict copies and no needless one. They took 185.4 s (7106f08) and 180.6 s, which says only that nothing grew much slower. They were stopped before their floors were found; that seed's was 153 s.
