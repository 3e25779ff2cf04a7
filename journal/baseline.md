# The baseline

Commit `96617cae33b3161ae49629d94b9f3bd932711762`, tagged `baseline`, is the first version that does the whole job. Every
later one is measured against it. It has sites of several nodes already, because they run the same code as sites of one.
It is a yardstick and not a release: the promise checker found wrong answers in it afterwards.

    cargo build --release && target/release/hawser-bench catch-up

Standard size, one node a site, 2 Mbit/s, 600 ms, 1% loss. One run, on 32 cores that were shared and very busy (load 80
to 270). The link decides the catch-up time, but the local times would be several times better on a quiet machine.

| | |
|---|---|
| Catch-up | 805.0 s |
| Floor | 148.8 s (37.2 MB to the vessel, 7.5 MB from it; 744 bytes an operation) |
| **Ratio** | **5.41** |
| Wire | 180.2 MB to the vessel, 51.6 MB from it |
| 16 KB save at the vessel, p50 / p99 / max | 9.8 / 87 / 318 ms; quiet 6.9 / 19 / 60 |
| Open and first read there | 1.4 / 12 / 143 ms; quiet 1.3 / 5.1 / 11 |
| Peak memory | 728 MB on shore, 563 MB at the vessel |
| Conflict copies | 29, all expected; every byte of both trees checked |

## Where it goes

The link was 90% busy, so the time is bytes: 4.8 times the floor's. Most files in the workload are smaller than a chunk,
so an edit of a few hundred bytes sends the whole file again, and each file is compressed by itself.

## The benchmark

Its workload follows from a seed, so the right outcome is known, conflicts included, and a tree is checked against that
rather than against another tree. Catch-up ends when `hawser wait` has returned at every site. To keep `wait` honest, the
link is cut again at that moment, before the trees are read.

The people who work meanwhile save files that compress to almost nothing. That keeps them under 2% of the link while
giving thousands of samples, but makes their saves a little cheaper than real ones.

We aimed at 800 new bytes an operation and get about 745, which makes the floor shorter and the ratio harder.
