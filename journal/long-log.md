# A long log in port: slices by time, and landing once

## The problem

A vessel's leader [replayed 9,800 operations a second](where-the-time-goes.md), twenty times the hardware's limit, with 44% of its cores idle. The first mark was 50,000.

We logged each command that a leader executed, and sampled it with `perf`, on the disks that `hawser-bench --seed 1 replay --nodes 1 --files 300000 --shore 400000 --vessel 40000 --pause` leaves.
The machine had a load of 200 to 300 on 32 cores, so from those runs only counts and shares mean anything. They showed three things.

- **While people saved, a slice had 192 entries** on six cores, however quickly it went. Each pays for a round of the site log and for waking the helpers a dozen times.
- **One slice of a log was in flight at a time.** The next was not even submitted until a majority had stored the last. Only landings filled the gaps.
- **A version landed for about every second entry,** in the order of the log, and most were superseded later. Content waited for the log only below 5 Mbit/s.

## What was changed

| Change | What it gained by itself |
|---|---|
| While people work, slices grow until one takes 40 ms from being submitted to being shown (`site/src/remote/slice.rs`). They never get smaller than before | Not timed alone. A loaded machine stays at the old size |
| Two slices of a log are in flight, and 2 MB of batches are decoded ahead instead of 512 kB | Not timed alone. Some 12,000 entries now go without a gap, where it was 2,000 |
| Behind a log of 50,000 entries or more, files of up to 256 KiB wait for its end on any link, and then land in the order of their rows | 101,415 landings for 400,000 operations. Before, 0.54 for each entry were seen in the first 100,000 |
| An idle thread reads the next slice's records and lanes' tips into the store's cache | Not timed alone. Those reads were 470 of the executing thread's 2,900 ms, all serial, and 15% of the helpers' time |
| Nobody asks for the rights of a committed entry's author, and landings are looked up side by side | 108 of those 2,900 ms; and 720 ms of the thread's 22 s in a whole run |

All together, on an idle machine of 32 cores, with three nodes a site and somebody saving 20 times a second at each leader. The disks were those of the command above with `--seed 8301 --nodes 3`.
The builds ran in turn, until both sites showed everything, and the six nodes' digests were then equal.

| 440,000 operations | a27c5cdf, two runs | With the changes, three runs |
|---|---|---|
| The vessel has shore's log, s | 49.5, 52.1 | 23.0, 25.7, 25.9 |
| It knows its own entries as committed | 55.2, 58.5 | 26.6, 30.9, 30.5 |
| **All has landed** | **57.3, 60.8** | **39.8, 44.7, 44.3** |
| Operations a second | 7,200 to 7,700 | 9,800 to 11,000 |
| Processor, s: the vessel's leader; a follower | 196 to 206; 67 to 69 | 159 to 175; 43 to 48 |
| The leader writes, GB | 2.1 | 2.0 |
| A save aboard, ms: median; p99; longest | 17 to 18; 36 to 40; 144 | 25 to 26; 61 to 63; 213 |

That is 1.3 times, and **far from the first mark.** A third run of a27c5cdf was ended after 150 s, with the processors mostly idle and no output. We do not know whether the nodes or the script had stopped.

**Two slices may overlap only if they are one sequence:** all commits, or all tentative entries of one origin. The second can pass the first, or be executed while that is set aside for a rehearsal.
Numbered entries are then refused, and sent again. Entries of several origins would be accepted, ahead of what their authors had seen.

**Putting off the landings would pass for a gain in a benchmark that stops at the last commit,** which is why it was [not built before](parallel-replay.md#what-we-tried).
So `hawser-bench replay --nodes` now runs until nothing is incoming. Its figures cannot be compared with earlier ones.

## What it costs

- Saves aboard take half as long again meanwhile, as the table shows.
- Behind a very long log, the backlog's small files show only after it, unless they are fresh, asked for or lately used. If the link drops before then, they have not come. Larger files keep the link busy meanwhile.
- More entries are held, since a move waits for the file's bytes. So every entry looks up its lanes' tips.
- Each peer with a long log may take four times the memory for decoded batches.

## What was not built

| | Why |
|---|---|
| Landing a version with its entry if the site has the bytes already | Every version in these benchmarks would qualify, and hardly any in a real backlog |
| Appending the log first, and replaying 64,000 entries at a time by object | The log would run ahead of the objects while people save, and holding an entry depends on what is shown at that point of the log. It could not be built and tested in the time. The profile below bounds what it would gain |

## What stands in the way

**The landings after the log took 13 to 14 s,** a third of the time, and more than their share on one node with nobody saving, below. That was not profiled. One lead: a batch's last slice is small, waits behind a large one,
and so counts as slow, which sends the next slices back to the least size.

With the first three changes, one node a site and nobody saving, taking in entries was 86% of the time in commands, and landing 14%. The vessel's own commits cost about what other entries do, and go at the same pace.
These are the leader's processor times for each of 78,808 entries in mid-log, with large slices. The loaded machine inflates all of them.

| Work | µs | Of that, in order on one thread |
|---|---|---|
| Checking, holding and logging the entries | 17 | 17 |
| Replaying files: reading, applying, hashing and storing each record | 43 | 2 |
| Landing what a delete has handed on, which the benchmark's 2,000 contents make common | 23 | 4 |
| Checks and events at a command's end | 10 | 2 |
| Decoding the command, and encoding its outcome | 5 | 3 |
| Applying the outcome, and the memtable | 9 | 9, on two other threads |
| Flushing and compaction | 22 | |
| The wire, the puller, and all else | 25 | |

The profile is flat: the rules are 1% of it, and no function has more than the allocator's 10%. An entry still changes 5.2 rows, and the leader writes 3.4 kB for each operation.
About 28 µs are in order, which caps this machine at 36,000 entries a second, and at about 45,000 with the last two changes. Replay by object would share a record's cost among a file's entries,
but a slice of 2,048 already has about 0.8 objects an entry and the whole log about 0.3. So it could spare at most two thirds of the second, fourth and seventh rows, and nothing of the first.
90,000 a second needs that, and also the first row on a thread of its own, a slice ahead of the replay.

## Beside the last release

The build is 590a8343, which also has [the work beneath execution](beneath-execution.md). The other is a7fbd9a3 (0.3.0), with the same `replay/fleet.rs` and `replay/replica.rs`.
They ran in turn, three times each, on a machine of 32 cores. These two commands ran side by side, the first on eight cores and a virtual disk, and the second on four cores with its disks in memory.

    hawser-bench --seed 9411 replay --nodes 3 --saving --files 150000 --shore 200000 --vessel 20000
    hawser-bench --seed 9412 fleet --sites 2 --files 4000 --operations 24000

| | 0.3.0 | The new build |
|---|---|---|
| `replay`: until all has landed, s | 27.6, 26.9, 28.4 | Ended, **21.4**, ended |
| Operations a second | 7,700 to 8,200 | 10,300 |
| Processor time of the vessel's three nodes, s | 127 to 134 | 96 |
| Their peak memory, MB | 757 to 793 | 921 |
| A save aboard, ms: median; p99; longest | 17 to 19; 42 to 56; 51 to 64 | 27; 71; 169 |
| `fleet`: floors of 61.6 s | 1.211, 1.249, 1.231 | 1.237, 1.225, 1.24 |
| The slowest small save to the vessel, s | 8.6, 10.1, 10.8 | 9.6, 11.1, ended |
| The vessel's peak memory, MB | 367 to 387 | 405, 419, ended |

**Only one of the new build's three replays finished, so its 1.3 times is one run.** We had allowed 170 s for a command, which left too little to spare. In the other two, the machine waited 56 and 63 s for its host's processors, against 0.2 s
in the four other runs. Preparing took about 30 s longer, and they were ended at most 31 s into the timed part. A stall of the product in that part is therefore not ruled out.
`replay` compared the six nodes' digests, and read no bytes but people's saves. `fleet` checked every byte, except in the new build's third run, which was ended during the check. The slow link is as fast as it was.

So it was run again at 61aba9ae, smaller and with time to spare, and all six runs finished: `hawser-bench --seed 9127 replay --nodes 3 --saving --files 60000 --shore 120000 --vessel 12000`.

| Three runs each, in turn | 0.3.0 | 61aba9ae |
|---|---|---|
| Until all has landed, s | 19.0, 18.9, 17.8 | **12.6, 12.2, 12.7** |
| Processor time of the vessel, s; peak memory, MB | 87 to 95; 501 to 543 | 62 to 64; 620 to 640 |
| A save aboard, ms: median; p99 | 18 to 20; 37 to 40 | 23 to 26; 48 |
| On the vessel's disk at the end, MB | 72 to 74 | 150 to 152, which is not explained |
| Preparing the backlogs, s | 37 to 38 | 43 to 44 |
