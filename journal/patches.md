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

## Large files

At first one thread made a whole patch before it was offered. A zip of 1.08 GB had none after ten minutes, while its link stood idle.

| Option | Why, or why not |
|---|---|
| Offer one patch segment by segment | Still one thread at each end, at 7 MB/s, and a restart begins again. Not built |
| Slices that are files of their own, joined at the end | A slice that goes plain costs two chunks at its edges, and loses the hints. Not built |
| **Slices that make chunks** | The file's own assembly holds their ranges back, and later finds the chunks. So any slice can fail or go plain, and nothing is joined. It costs the lists, 0.06% of the file |

A slice may begin inside a deflate stream, given the 32 KB before it. Its patch carries those for the base, so the receiver needs no survey of its own, and the two need
not agree on one. That and the block in which a slice ends cost about 30 KB a slice. Sampled hashes of the text find each slice's part of the base, also if members have moved.

## Levels

The hard level is now [our own](squeezing.md). These were the first. Ten real edits of each format. The size is against the floor, and the speed is of the expanded form, in MB/s of one thread's processor time.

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
- **Trusting one reading of the link's rate.** At 20 Mbit/s the pacer said 34 for a moment, and all 145 waiting files went plain: 0.93 floors of bytes, against 0.52. Now only a short
  backlog is judged so, and a rate that is still climbing counts half.
- **Giving a large file's end only to an empty queue** left the link about a third idle, since its lists take two round trips first. It is now given three seconds ahead.
- **Half the sender's memory was the allocators'.** mimalloc keeps what is freed for four seconds. With both returning blocks at once, a peak of 739 MB became 396. They now do for those of over 2 MB.

## Preparing ashore

The primary or hub notes the last commit at which a slow site's link answered, and reads the log from there for the versions that it replaced. We had feared
compressing every save several times over. So a file waits until it has been calm for a twentieth of the absence, sites with the same base share a patch, and a quarter of the threads do it.

## Results with zstd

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

## Results with context mixing

`drawings --megabytes 20 --only together --from-shore`, so with nothing prepared, in turn with 7106f08. Both sites shared four cores with other runs, at a load of 85 to 140.
The twelve repositories are not quite those above, so neither is the sample.

| 2 Mbit/s, seeds 1, 2 and 3 | Floor, s | Wire, floors | Time, floors | Sender's memory, MB |
|---|---|---|---|---|
| 7106f08 | 117, 121, 116 | 1.22, 1.14, 1.22 | 1.24, 1.16, 1.24 | 244, 244, 232 |
| **Files in the order of asking** | | 0.30, 0.36, 0.45 | 0.35, 0.42, 0.53 | 479, 587, 516 |
| Large files put off until there is slack for them | | 0.32, 0.35, 0.44 | 0.37, 0.40, 0.51 | 520, 553, 526 |
| Six repositories kept aside, in the order of asking | 75 | 0.33 | 0.44 | 427 |

Putting large files off gained nothing beyond the noise, and is gone. The commit "Deepen the receiver's pipeline, and compress long files once there is slack" has it.

| Wire, floors, seed 1 | Floor, s | Prepared ashore | rsync | Syncthing 2 |
|---|---|---|---|---|
| SolidWorks | 60 | 0.33 | 1.16 | 1.40 |
| Revit | 29 | 0.54 | 1.46 | 2.01 |
| Office | 22 | 0.32 | 1.20 | 1.73 |
| DWG | 4 | 0.45 | 2.12 | 2.62 |

At 20 Mbit/s and 150 ms, all 174 MB that the repositories have (a floor of 35 s) took 0.74 floors, with 0.52 on the wire, on the same four cores.

| `drawings --new`, one run | Mbit/s | Floor, s | Wire | Time |
|---|---|---|---|---|
| Two XYZ surveys | 0.1 | 72 | 0.43 | 0.59 |
| 21 LAS files | 0.5 | 103 | 0.55 | 0.61 |
| 42 JPEG files | 0.5 | 100 | 0.87 | 0.95 |

`drawings --only archive --megabytes 2700 --from-shore` edits a gzip of 1.04 GB throughout. Bytes flowed 5 s after the link's return, and it was across in 384 s, where plain blobs
need 4,156. That was at a load of about 200, and the sender peaked at 815 MB, before the change to the allocators.
After it, one of 192 MB took 54 s and 459 MB, with the link about nine tenths full.

## Left open

- Nothing was timed on a quiet machine, or on eight cores. We have too few real files for a floor of 100 s at 20 Mbit/s, or for any format alone.
- A sender whose disk is tight gives up old versions, and with them its bases.
- New soundings meet 0.55 in bytes, and not in time, on backlogs this short.
- A Revit or DWG file of up to 256 MiB is still one slice, made by one thread, since its container must be put in order first.
- The end of a large file goes plain even where that gains little time. On a metered link, waiting would be cheaper.
- An office that restarts, or changes its leader, forgets who is away, and makes their patches on demand.
- A new link's rate is a guess. So a large file that is alone may be patched on a fast link with a round trip of over 15 ms, where plain blobs would have been quicker.
- The test of resuming failed in two runs of five, with the file sent plain after a restart. It has held since two changes: a wish that names a level is not
  refused for the link's rate, and every new job gets its wish before its source. We did not find out which it was.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

SolidWorks, DWG, Revit and Office files, PDFs and archives hide their changes: after a small edit most of their bytes differ.
So on a slow link the sender undoes that compression in both versions, and sends the difference as a *patch*. The receiver rebuilds the file
and checks its hash. Stored files never change. If anything fails, or a patch would save under 3%, the file crosses as plain blobs.

| | |
|---|---|
| Which files | Those over 32 KiB. An edit is known by its bytes, and a new file by its extension |
| The base of a new file | The file of its kind with the nearest name: in its folder, just deleted there, or ahead of it in the same backlog. Or its namesake in the folder next door |
| Which links | Those slower than 12 Mbit/s for each processor, of which up to eight are used. A file of under 8 MiB that is alone goes plain above 14 Mbit/s, or 8 if it has no base |
| When | While the link carries other files. A site that is cut off from all others prepares its own saves meanwhile, and again after a restart. The primary or hub does the same for a slow site that is away, unless it has restarted or changed its leader since. Both use a quarter of their threads |
| Processor | Low priority, except for a fresh save or `hawser fetch`, which have their own threads. What an idle link could have carried goes plain |
| Memory | Up to about 100 MB for each thread. Up to 700 MB for each Revit or DWG file over 16 MiB, two at once |
| Disk | At most a quarter of the room that is left for other sites' work. A patch is kept for the next site until it has been unused for 30 minutes, or longer if it is large |

A file of over 8 MiB is cut into *slices* of a few megabytes, each with its own patch. They are made and applied on all threads, and each is sent as soon as it is ready.
Whenever none is, the link carries the file's end as plain blobs. A Revit or DWG file of up to 256 MiB cannot be cut, and a file of over 16 GB has no patches.

A patch resumes after a cut or a restart of either end. If both ends restart, it may begin again.
