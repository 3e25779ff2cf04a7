# Where the time goes in a long catch-up

## The question

Every figure for a long log comes from one machine, where six nodes share the processors and a disk. There the vessel's three nodes fill the cores, so nobody can say
what a vessel would wait for if each node had a machine of its own, with a tree too large for its caches: its leader's processors, its one executing thread, its followers, its disk or the link.

Six machines of eight cores are the fewest that can say: three nodes a site, and two sites.

The second run asks the same after [larger slices and landing once](long-log.md), and [less work beneath execution](beneath-execution.md): do their gains hold on separate machines and a tree ten times as large, and what sets the pace now?

## The second run

The build is 590a8343. The command, the size, the work and the kind of machine are those of [the first run](#the-first-run), with `--seed 7411`. So this is not the full size either. Preparing took 24 minutes.
**It is one run beside one run, on other machines, whose speeds can differ by half.** The same preparation of shore's work took 1,002 s here and 733 s there, and quiet saves took up to twice as long. We do not know how much of that is the machines and how much the build.
[Runs in turn](long-log.md#beside-the-last-release) on one machine show a like gain.

| | Second run | First run |
|---|---|---|
| Entries | 2,261,799 | 2,262,035 |
| **Took, s** | **191.5** | **223.8** |
| Operations a second | 11,500 | 9,800 |
| **The limit, s,** counted [as before](#how-long-it-took) | **11.3** | **11.3** |
| Times the limit | 17 | 20 |
| The vessel's leader, for each entry: processor, µs; written, kB | 348; 5.4 | 381; 6.5 |
| Its executing thread, µs | 45 | 46 |
| Files that were right on each of the six nodes | 3,127,914: all | 3,126,294: all |

The clock now runs on after `hawser wait`, until each node has once said that nothing is incoming, though people go on saving. By the first run's clock it took 187.2 s. The check is the same as before, and the six digests were equal.

| Seconds from link-up | Machines | Half | 90% | Last | First run: last |
|---|---|---|---|---|---|
| The other site's first change shows | 6 | 0.2 | 0.3 | 0.3 | 0.2 |
| Shore shows the sea's last change | 3 | 9.6 | 9.6 | 9.6 | 37.5 |
| The vessel is halfway through shore's log | 3 | 49.2 | 49.2 | 49.2 | 96.3 |
| It shows shore's last change | 3 | 99.8 | 99.8 | 99.8 | 202.9 |
| The sea's work is known as committed | 6 | 9.7 | 126.5 | 126.5 | 222.1 |
| All is readable | 6 | 17.1 | 187.2 | 187.2 | 223.8 |
| Nothing is incoming | 6 | 18.3 | 191.5 | 191.5 | |

The log's progress is read from empty files, which need no bytes. Other small files now show only after the log, so the halved times in the middle rows are not what a user waits for.

| A durable save, ms; three nodes each | Median | Slowest 1% | Slowest | First run |
|---|---|---|---|---|
| Aboard, in the 15 s before link-up | 26 to 33 | 67 to 74 | 80 | 12 to 15; 25 to 27; 32 |
| Aboard, meanwhile: 3,919 saves | 40 to 41 | 92 to 97 | 173 | 21 to 23; 53 to 56; 104 |
| Ashore, before | 20 to 28 | 43 to 58 | 71 | 14 to 16; 34 to 41; 58 |
| Ashore, meanwhile: 4,769 saves | 13 to 16 | 50 to 59 | **373** | 14 to 17; 66 to 74; 185 |

**Each node ashore had a save over the target of 250 ms:** 290, 297 and 373. Their cause was not traced.

| In those 192 s | Vessel's leader | Its followers | Shore's leader | Its followers |
|---|---|---|---|---|
| **Of the eight cores** | | | | |
| Computing: the node | **52%** | 16 to 17% | 13% | 5% |
| All else, with the tunnels and the benchmark | 5% | 3 to 4% | 3% | 2 to 4% |
| Idle, with the disk at work | 1% | 1% | 0% | 0% |
| Idle otherwise | **41%** | 74 to 77% | 82% | 87 to 92% |
| Taken by the host | 2% | 3 to 5% | 2% | 1 to 5% |
| **Of the time** | | | | |
| Executing, with helpers | **44%** | 1% | 5% | |
| Executing on one thread | **31%** | | 6% | |
| Else logging or applying outcomes | 8% | 15 to 16% | 12% | 9 to 13% |
| Else the site log waits for the disk | 1% | 3 to 4% | 1% | 2% |
| Else only other threads run | 15% | 56% | 28% | 21 to 24% |
| All threads sleep, waiting for another machine | **1%** | 24 to 25% | 48% | 62 to 68% |
| **Sending**, MB | 2,007 | 33 | 629 | 37 |
| Receiving | 153 | 971 | 138 | 270 |
| **The disk** was busy | 11% | 7 to 8% | 4% | 4 to 5% |
| Written, GB | 12.3 | 9.0 | 1.9 | 1.0 |
| Peak memory, MB | 1,700 | 1,400 | 1,350 | 1,150 |

### Why the last were last, and what stands in the way

**More work,** as before. Shore was done after 18 s. No follower was more than 0.4 s from its leader until all was readable, and there was no fault or change of leader. The vessel's leader has three phases, one after the other:

| | Seconds | Processor, s | Of that, the executing thread | Written, GB | The largest shares of ten seconds of call graphs, which overlap |
|---|---|---|---|---|---|
| Shore's log | 100 | 427 | 56 | 8.3 | Helpers 25%, compaction 25%, reading rows 17% |
| The commits of its own 262,000 entries | 27 | 123 | 15 | 1.5 | Not sampled |
| Landing the small files | 61 | 230 | 31 | 2.4 | Helpers 26%, reading rows 26%, `hawser wait` itself 17%, compaction 7% |

- **The log goes twice as fast, but most of that is work put off.** Landing is now a third of the time, and the leader's whole work fell by only 9%.
- **The serial work is unchanged.** The executing thread used 103 s in both runs, which caps any number of cores at 22,000 entries a second. The first mark of 50,000 needs it halved, and more.
- The vessel's own commits take 102 µs each, twice what shore's entries do. They took 19 s in the first run.
- The benchmark's `hawser wait` goes through what is incoming, and so costs the leader a sixth of its samples as the landing begins. What that adds to the time was not measured.

## The first run

**This is not the full size.** It has a tenth of the 30 million files and a fifth of the ten million operations ashore, and all 200,000 at sea. It was the largest that could be prepared in the time at hand.
Preparing took 19 minutes: the import 162 s, shore's work 733 s, and shore's followers 227 s. At those rates the full size takes about two hours to prepare.

    tools/bench/machines/long-log --hosts A B C D E F --me N --hawser PROGRAM --bench hawser-bench --work DIR --records DIR --seed 7302 --files 3000000 --shore 2000000 --vessel 200000
    tools/bench/machines/table.py */result.json

The build is 7a366b22, and each size was run once. The machines were virtual AMD EPYCs with eight cores, 32 GB and ext4. The link had 1,000 Mbit/s and 10 ms. All traffic went through tunnels that use
the machines' own cores, and such machines' speeds can differ by half.

Four in five operations are saves, by Zipf's law with an exponent of 0.9. The rest make, move and delete files, and move folders. Both sides save 200 of the files. Somebody saves 16 KB durably at every node, about eight times a second.
**The backlog brings no new content:** its files share 2,000 contents that both sites have. So this measures the log, and [the voyage](voyage.md) the bytes.

### How long it took

| | The run | A smaller one, seed 7301 |
|---|---|---|
| Files | 3,000,000 | 500,000 |
| Operations ashore; at sea | 2,000,000; 200,000 | 500,000; 50,000 |
| Entries | 2,262,035 | 564,714 |
| **Took, s** | **223.8** | **58.7** |
| Operations a second | 9,800 | 9,400 |
| **The limit, s** | **11.3** | **2.8** |
| Times the limit | 20 | 21 |
| The vessel's leader, for each entry: processor, µs; written, kB | 381; 6.5 | 356; 5.0 |
| Files that were right on each of the six nodes | 3,126,294: all | 532,454: all |

The limit is the largest of three. The costs for an entry come from an earlier profile of what cannot be left out, and were not measured again.

| Bound | Counted as | s |
|---|---|---|
| Taking entries in, in order | 5 µs each, on one thread | **11.3** |
| The leader's processors | 20 µs each for decoding, signatures, the rules and rows in key order, on eight cores | 5.7 |
| The link | At most the 161 MB that the vessel's leader received from anybody | 1.3 |

The check compares every name and content in each stopped node's store with a model that follows from the seed, and reads the stored bytes of each content. Each contested file had both saves.
People's files were read through all six mounts, and the six digests were equal.

### When the machines finished

| Seconds from link-up | Machines | Half | 90% | Last |
|---|---|---|---|---|
| The other site's first change shows | 6 | 0.2 | 0.2 | 0.2 |
| Shore shows all of the sea's work | 3 | 37.5 | 37.5 | 37.5 |
| The vessel shows half of shore's | 3 | 96.2 | 96.3 | 96.3 |
| And all of it | 3 | 202.9 | 202.9 | 202.9 |
| The sea's work is known as committed | 6 | 37.5 | 222.1 | 222.1 |
| All is readable | 6 | 38.0 | 223.8 | 223.8 |

Of three or six machines, the one at 90% is the last. So there is no long tail by that measure, and indeed no follower was more than 0.1 s from its leader.

| A durable save, ms; three nodes each | Median | Slowest 1% | Slowest |
|---|---|---|---|
| Aboard, in the 15 s before link-up | 12 to 15 | 25 to 27 | 32 |
| Aboard, meanwhile: 5,331 saves | 21 to 23 | 53 to 56 | 104 |
| Ashore, before | 14 to 16 | 34 to 41 | 58 |
| Ashore, meanwhile: 5,440 saves | 14 to 17 | 66 to 74 | 185 |

### What the machines did in those 224 s

| | Vessel's leader | Its followers | Shore's leader | Its followers |
|---|---|---|---|---|
| **Of the eight cores**, from `/proc/stat` | | | | |
| Computing: the node | **48%** | 20% | 14% | 4% |
| All else, with the tunnels and the benchmark | 3% | 3% | 4% | 2% |
| Idle, with the disk at work | 1% | 1% | 0% | 0% |
| Idle otherwise | **44%** | 73 to 76% | 72% | 91 to 94% |
| Taken by the host | 4% | 0 to 3% | 10% | 0 to 2% |
| **Of the time**, from ten looks a second at the node's threads | | | | |
| Executing, with helpers | **54%** | | 11% | |
| Executing on one thread | **18%** | | 8% | |
| Else logging or applying outcomes | 7% | 14 to 18% | 15% | 8 to 10% |
| Else the site log waits for the disk | 1% | 4 to 5% | 2% | 1 to 2% |
| Else only other threads run | 18% | 61 to 67% | 24% | 17 to 19% |
| All threads sleep, waiting for another machine | **3%** | 15 to 16% | 40% | 69 to 74% |
| **Sending**, MB | 2,551 | 45 | 734 | 43 |
| Receiving | 161 | 1,235 | 164 | 335 |
| **The disk** was busy | 10% | 8 to 10% | 7% | 4% |
| Written, GB | 14.7 | 10.6 | 3.1 | 1.2 |
| Peak memory, MB | 1,300 | 1,210 | 1,570 | 1,070 |

The link between the sites was busy for under 1% of the time. Nearly all that the vessel's leader sent went to its followers.

Ten seconds of call graphs, halfway through, had 1,645 samples of the vessel's leader and 595 of a follower. The shares overlap.

| | Leader | Follower |
|---|---|---|
| Reading rows from the store | 29% | 33% |
| Work that is shared out among the helpers | 34% | |
| `lacking_after`, which looks every event up again | 14% | 41% |
| Compaction | 11% | 31% |

### Why the last were last

**More work.** The vessel must replay 2 million entries, and shore 262,000. Shore was done after 38 s, and then mostly slept. No machine was slower than its neighbours, and there was no fault or change of leader.

The vessel's leader sets the pace. It is executing for 72% of the time and asleep for 3%, yet 44% of its cores are idle: it takes one slice at a time, and the steps between the shared parts run on few threads.
The executing thread alone used 103 s, or 46 µs for each entry, which caps any number of cores at 22,000 entries a second. Each tenth of the log took 16 s at first, and 19 to 25 s from the third on.
The last 19 s, after shore's work showed, went to learning that the vessel's own entries were committed.

### What follows

- Machines of their own give 9,800 operations a second, where six nodes on eight cores gave 7,100 on other data. So six times the cores gain little.
- Dropping `lacking_after` would spare the followers, who are not the limit here. It is only 14% of the leader.
- The leader needs less to do for each entry, and less of it in order. That is replay in bulk.
- At this rate ten million operations take at least 17 minutes. That is inferred: the rate hardly fell between the two sizes, but both fitted the machines' memory.

### Wrong at first

The first trial on one machine ended with shore's followers [showing another tree](bugs/replay-benchmark-trees-differ.md).
We had also expected to write 10,000 operations a second on a stopped node's rows. It is 2,700, on one thread, and the profile is flat. That is what keeps the full size from being a matter of minutes.
