# Patches: sending files that are compressed inside

## The problem

[Expanding](expanding.md) makes an edit of a drawing a third of its floor. Transfer had to use that and still resume, relay, stream,
and put fresh saves first. All figures are from a **loaded machine** (load 100 to 600 on 32 cores, four of them for both sites) unless marked.
Bytes are sound there; times are not.

## The design

**A patch is a temporary content.** The ask for a file's top blob carries a wish, and may be answered with the name of a patch. From there on it is a file like any
other: blobs, windows, classes, relaying and hashes. A stream of its own would have needed each of those again, and was not built. The price is one more
round trip, and patches on the disk for a while.

**The receiver names the base,** since only it knows what it has. For a new file it guesses by name. Chunks that two new files share cross once as plain blobs,
so the sender makes the first the base of the second; without that, three revisions of one archive would cost three times.

**The link's slack buys compression.** The sender reckons what it has given the link to carry. A trial at the usual level shows whether the patch gains, and
its time shows what a hard level would take on this machine as it is loaded now. Whatever an idle link could have carried goes plain.

## Levels

Ten real edits of each format. The size is against the floor, and the speed is of the expanded form, in MB/s of one thread's processor time.

| zstd, with a long window | SolidWorks | Speed | Revit | Speed | xlsx | Speed |
|---|---|---|---|---|---|---|
| 3 (for estimates) | 0.318 | 148 | 0.685 | 138 | 0.596 | 104 |
| 3, with long matches from 32 bytes | 0.303 | 77 | 0.692 | 54 | 0.587 | 17 |
| **7 (usual)** | 0.281 | 60 | 0.618 | 51 | 0.576 | 26 |
| 12 | 0.276 | 25 | 0.598 | 19 | 0.569 | 9 |
| 17 | 0.237 | 4.6 | 0.551 | 2.5 | 0.540 | 2.7 |
| **`btultra`, 4 tries (hard)** | 0.241 | 6.1 | 0.550 | 4.2 | 0.544 | 5.4 |
| **`btultra`, 16 tries (hardest)** | 0.230 | 3.9 | 0.525 | 2.3 | 0.539 | 2.9 |
| 19 | 0.229 | 3.0 | 0.523 | 1.4 | 0.538 | 2.2 |
| 19, with larger tables | 0.228 | 1.9 | 0.521 | 1.2 | 0.537 | 1.2 |

## What failed, or did not pay

- **Levels 17 and 19, chosen from a table of speeds** (97c3afbc). Two spreadsheets of numbers, 1 MB each, took 50 and 100 s, and the link stood idle: a backlog that was
  across in 73 s ended after 166. The table knew neither the data nor the base's size. Hence the trial, the bounded search and the deadline.
- **A second base,** the file before in the backlog, as the floor has by being solid: 2% for SolidWorks, 4% for DWG, 1% for xlsx. All earlier files together gave 7% for SolidWorks.
  It would tie every patch to an order, so that no other site could use it.
- **Remaking a patch after a restart** gave another level, and so other blobs: 3.6 MB crossed for a patch of 1.8. A wish now repeats the level. If both ends restart, nobody remembers it.
- **Preparing ashore for a vessel that is away** was not built. Some vessel always is, each has other bases, and the office would compress every save several times over.

## Results

`hawser-bench --seed 1 drawings --megabytes 20 REPOSITORY...`, at 2 Mbit/s, 600 ms and 1% loss, on twelve public repositories. Wire bytes are both ways, with headers, against the floor.

| | Saves | Floor, MB | 7106f08 | rsync | Syncthing | Patches, prepared | Kept aside: saves | Prepared |
|---|---|---|---|---|---|---|---|---|
| SolidWorks | 60 | 15.8 | 1.10 | 1.14 | 1.29 | **0.48** | 23 | **0.46** |
| Revit | 12 | 5.4 | 1.73 | 1.93 | 2.64 | **0.59** | 3 | **0.39** |
| Office | 21 | 6.3 | 1.11 | 1.19 | 1.41 | **0.43** | 15 | **0.43** |
| DWG | 6 | 1.0 | 1.28 | 1.53 | 2.02 | **0.58** | 8 | **0.76** |

*Prepared* is `--idle-seconds` 90, or 60 for six other repositories that nothing was tuned on. Each figure is one run.

All four together are 99 saves of 51 MB, with a floor of 28.9 MB. These are on demand:

| | Floor, s | Wire, floors | Time, floors | Sender's processor, s | Its memory, MB |
|---|---|---|---|---|---|
| 2 Mbit/s, `--from-shore` | 116 | **0.48** | **0.58** | 91 | 1,006 |
| 2 Mbit/s, with many saves counted as fresh, and so compressed quickly | 116 | 0.56 | 0.67 | 54 | 746 |
| 20 Mbit/s and 150 ms, `--from-shore` | 12 | 0.72 | 1.30 | 23 | 577 |

So on the slow link, preparing gains no bytes (0.49 over the four formats): the link is busy for long enough. At 20 Mbit/s four shared cores did not keep up.

## Left open

- Half a floor is met in bytes, and not in time. About 7 s go on the link's return and the round trips at either end, and headers and losses are in the rest.
- Nothing was timed on a quiet machine, on eight cores, or on a fast link against 7106f08.
- One patch is made by one thread, and is offered only when it is whole. A zip of 1.08 GB, with an edit throughout a member of 500 MB, kept the sender under 550 MB of memory,
  but had no patch after ten minutes and five of processor time. Its plain blobs would take about 18 minutes. Offering it segment by segment would keep the link busy.
- A new link's rate is a guess. So a large file that is alone may be patched on a fast link with a round trip of over 15 ms, where plain blobs would have been quicker.
- The test of resuming failed in two runs of five, with the file sent plain after a restart. It has held since two changes: a wish that names a level is not
  refused for the link's rate, and every new job gets its wish before its source. We did not find out which it was.
