# The real voyage, and its benchmark

## The problem

The standard catch-up has 60,000 operations and takes 1.1 floors. Three real weeks leave ten million in a tree of 30 million files, most of them superseded, and the sites have three nodes each.
No benchmark had all of that. `catch-up` supersedes little and makes its backlog anew for each run. `replay` has a long log, but no bytes, no link and no check of files.

`hawser-bench voyage` is the benchmark. No work on speed has been done: known bugs come first.

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| Who writes the backlog? | The measured build, through its mounts | The benchmark, straight on a stopped node's rows, as `replay` does. That is many times quicker, but writes the benchmark's own format, skips the mount's rules for saves, and [went wrong](#the-trees-differ) |
| How is it kept? | Copies of all six stopped nodes' disks, with a seed | Making it for each run, which takes five times as long as the run |
| How is the outcome known later? | A version's bytes follow from its file's seed and its number, so the days are played again without a disk | Keeping the bytes in memory, as `catch-up` does |
| How are saves kept apart? | Work goes in days of 5,000 operations. A file is saved once a day at most, and a night lasts 3 s | Working flat out. Saves within two seconds count as one, so the busiest files would leave nothing to supersede |
| Where are the 30 million files? | In the archive of `size`, which nobody changes. The projects have one file for ten operations | |
| How is every byte checked? | The projects through all six mounts, with the link cut again. The archive in all six stopped stores | All through mounts, which would take hours |

People save by Zipf's law, in five programs' ways, so the busiest files are saved every day. They leave temporary files until the next day, run `make clean all` on every third, and make, move and delete files.
Both sides move folders in which the other works, and both save one file in each project. In `small`, 85,520 of shore's 100,000 operations leave nothing in the net change.

For sixteen busy files, both sites must list the same number of versions. The first, the last and some between are read, and must be bytes that somebody saved.

What it does not measure:

- Fresh saves are new files of 16 KB, and not edits. One that has not come when the catch-up ends counts with its wait until then, so the figure is a lower bound.
- Six vessels are `fleet`'s, and text and edits in port are `fast-links`'s.
- All six nodes share one disk. A site that starts from copied disks checks them, which may reach into the quiet period.
- In port, `small` ends after about 90 local saves at a site, so its p99 is the slowest.

## Figures

`hawser-bench --hawser PROGRAM voyage --size small --stock DIR --links port`, with stocks of seed 4711, on 32 virtual EPYC cores that ran nothing else. The builds took turns. Today's has the product of 293e0861, without the mends that followed.
Every byte was right in all six runs, and the histories listed 181 of 181 saves. Other tenants of the host disturbed 0ec16ca0's second run.

| Runs 1, 2 and 3 | 0ec16ca0 | Today | Target |
|---|---|---|---|
| Catch-up, s | 9.3, 10.0, 7.8 | **11.1, 11.9, 10.5** | |
| Entries in the log | 93,411 | **117,081** | |
| Entries a second | 10,860, 10,256, 13,045 | 10,825, 10,010, 11,328 | 50,000 |
| MB to the vessel, for a change of 28.6 | 135 | 135 | 43, and the log |
| Slowest fresh save to the vessel, s | 8.9, 9.0, 7.2 | 10.4, 11.2, 10.5 | 10 |
| From it | 0.40, 0.51, 0.48 | 0.49, 0.43, 0.49 | 10 |
| A save ashore, p99 over quiet | 4.1, 3.6, 4.3 | 4.4, 4.1, 6.1 | 2 |
| Aboard | 4.8, 4.0, 7.4 | 6.4, 4.6, 4.8 | 2 |
| Slowest save, ms | 48, 51, 64 | 58, 58, 60 | 250 |
| A node's peak memory, MB | 934, 895, 773 | 859, 862, 891 | 2,000 |
| Preparing, once each: the import, s | 11.2 | **23.1** | |
| The work | 186 | 198 | |

**The catch-up is a fifth slower.** An entry costs about the same, but the same operations have left a quarter more entries. Each build has one stock, so that is one observation, and its cause is not traced.

`middle` and `full` have never been prepared. At the 500 operations a second of `small`, the work would take over half an hour, and over five hours.

## The standard catch-up, and the import

`hawser-bench --hawser PROGRAM --seed N catch-up` on 16 cores, with disks in memory, and seeds 901, 902 and 903. The builds took turns.
In the first minutes of each run the other 16 cores ran `size --files 1000000` on ext4, and then the scripts of `tools/bench/stalls`. In today's runs `replay` followed.

**No run reached its end.** I had limited each to 400 s, which was too little. So there are no floors, and **today's files were never checked**: its three runs were ended in the check. Those of 0ec16ca0 passed it.

| Seconds, by seed | 0ec16ca0 | Today |
|---|---|---|
| The catch-up | 159.3, 156.5, 161.1 | **160.5, 160.8, 167.8** |
| Writing its 100,000 files through the mount | 57, 61, 61 | 83, 74, 79 |
| Its 60,000 operations | 69, 67, 69 | 97, 82, 97 |
| Importing a million files | 33.9, 36.9, 36.2 | **92.1, 72.6, 86.2** |
| Bytes written for each of those | 1,806, 1,814, 1,811 | 3,035, 3,034, 2,825 |

The catch-up was to be no slower than at 0ec16ca0. It is slower on each seed, by 1 to 4%. Work through the mount takes 20 to 45% longer, though today's longer import ran beside more of it.

**The import takes 2 to 2.7 times as long,** and writes 1.6 to 1.7 times as much. Every imported byte was right. The first suspect was the marking of databases' logs in `crates/import`. By reading it is not that:
it looks only at files that have a log's name, or a size that is a multiple of 512, and it writes nothing for them. The cause is not traced. Begin with what `Tree::import` and the end of a command now store for each file.

Two of the stalls showed in both runs of both builds: a stranger's move took 440 to 540 ms, and a save beside the mapping 410 ms. Their controls took about 10 ms.
The stall of reads showed in one run of 0ec16ca0, at 1,130 ms, and in neither of today's. Nothing was done about it, so it stays open. Its copies now come from Python, which may press less hard than the finder's C.

### A second try

`hawser-bench --hawser PROGRAM --seed 6204 catch-up`, on 32 virtual EPYC cores that ran nothing else, with disks in memory. Both builds were to take three turns, under the benchmark of c42eb283.

**Only the first run, of 0ec16ca0, took place, so c42eb283 is neither timed nor checked.** It took 153.7 s, or 1.109 floors of 138.6 s, and every byte was right. With its floors the whole run took 585 s.

The other five were refused at once, because I had added `--floors` and left `--seed` before `catch-up`. Both must follow it: `catch-up --seed 6204 --floors 34662054,7986036`.

### The standard catch-up to its end, at c42eb283

`hawser-bench --hawser PROGRAM catch-up --seed 6204 --floors 34662054,7986036`, on 32 cores with disks in memory, the builds in turn. The floor is 138.6 s. **There are two runs of each, and not three,** for lack of time.

| | 0ec16ca0 | c42eb283 |
|---|---|---|
| Seconds | 153.5, 154.3 | 157.1, 156.3 |
| Floors | 1.107, 1.113 | 1.133, 1.127 |
| MB to the vessel | 37.3, 37.5 | 38.2, 38.2 |
| A quiet save's median, ms | 4.5 to 4.7 | 5.6 to 5.8 |

Every file was right in all four. The catch-up is 2% slower, which is about what it sends more. So the aim of being no slower is missed.

## "The trees differ"

`replay --nodes 3 --files 5000 --shore 5000 --vessel 500` still ended so, in five runs of seven. **The benchmark was wrong.** It stops a site and writes to its nodes' rows, behind the site log's back.
Four runs printed each node's digest before link-up. In two, a whole site had lost the digest that the benchmark had left. In one of those, both had gone back to that from before its work. In a third, a node that had been behind its neighbours raised `nodes-differ`. The fourth kept both digests, and passed.
So an outcome that was logged but not applied at the stop had been applied at the next start, over the benchmark's rows. The product is right to do that.

It now writes to a site's only node, checks that the node starts with those rows, and then adds the others. Eleven runs of eleven have passed since.

## What went wrong

To prepare faster, each site first worked with one node and got the other two afterwards. The second return then never linked up, which is [a bug of the product](bugs/new-leaders-at-both-ends-never-link.md). Sites now have all their nodes before they part.

The first form also saved files without reading them, which left records of unread work that no real program would.
