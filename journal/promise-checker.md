# The promise checker

## The problem

The simulator and the fleet tests were written by people who knew the code, so they test what those people thought of. The
checker was written from the brief, the design and the user documents alone. [docs/promises.md](../docs/promises.md) says what
it checks.

## The design

**Record, then judge.** Clients write each call down before they make it, and judge nothing. So a history can be merged from
several machines, judged again by a better checker, or invented. Every check has a pair of invented histories that differ in one
detail, of which one must pass and the other must break just that promise.

**No search for a linear order.** The general way to check a history is to search for an order that explains it. That needs a
model of merging, which would repeat the implementation's own reasoning, and across sites there is no such order to find.
Instead the workload is laid out so that the answer is plain. Every version names itself and carries its checksum. A document
that one site writes is a register. A document that all sites edit has one editor at each site, which says what version it had
seen, so the final tree must hold exactly the leaves of that family tree. Only in the part where everything is moved and deleted
does the checker fall back on the weaker "could have seen it".

**`committed` is checked against the primary.** An answer counts only between two reads of the same version. From then on the
primary must show that version or a later one. Large files on slow links keep entry and bytes apart for seconds.

**Power loss.** Halting the file system drops unsynced writes, but a node that answers just before it syncs would be caught only
if the cut fell within that millisecond. So the lab holds up syncs first. A node whose `fsync` does nothing lost the whole tree in
its first run, and a test in `make test` repeats that trial.

**Each seed leaves out some kinds of fault** and has its own pace, so that a frequent fault does not always hide a rare one.

## The bugs that it found

My guess was that the faults would find them. Most needed none: only editors at four sites saving over each other while bytes
were still in flight, which the design's own model had left out.

| What was seen | Cause | Fix |
|---|---|---|
| A file with one writer vanished at other sites during a Word or Excel save | `hawser wait` sealed drafts, which cut a save by replacement in two | 0fa6e01 |
| Two sites at one CSN, with nothing tentative, had different digests | Status did not count drafts as tentative | c255896 |
| A shared document had no name, in 34 reads of the first 20 s | A stale save moved the other version aside at once, before its own bytes arrived | a055924 |
| It still had none, and replaced versions stayed on as conflict copies | Two sites each moved the other's version off the name. A save now claims the name, and nothing moves. | f822fca |
| A committed version became tentative | Seen only while those moves were held back for their bytes | f822fca |
| **A save was lost**: a stale editor overwrote a version that it had not opened | Staleness was skipped when the current version was this site's, though on another fork; and a save that took its name back ignored its basis | 1d45b3e |
| A save through an old handle took a conflict copy's name | An open used the file's current name, not the one that was looked up | 1d45b3e |
| **A leader hung for good**, 1 s after a follower came back | It borrowed the applier's progress twice, with a writer waiting in between | 4d9b7c8 |
| A wiped node did not vote for 65 s | It waited for the dead member that it replaced to say that it lacked some bytes too | bb687b5 |
| **One node returned torn bytes for good** after a refused write | The kernel caches a write before it asks, and keeps it when refused | cef3a16 |
| A version that its own author had replaced stayed on as a copy, in about one seed of four | A change of leader gave a draft new ids, so the editor's basis was unknown. I had guessed at pinning. | f7570db |
| On a full disk, saves took 10 to 16 s, and reads of one file 11 s | Every round of reclaiming waited for drafts that never end, and the reads queued behind the writer | ffca1a8 |
| **Saves hung for good** when one node was dead and another's disk filled for 4 s. I had cut that run short for a newer build, and saw this only on judging its history later. | A node that had been full was never asked again | f48127a |

The last came from seed 2009 at f48127a, with a majority of a site's disks full. A rewrite was refused and its file closed, yet
a new open still read the refused bytes. They were then dropped under that handle. Ranges written through it were refused too, but
were saved once there was room, and another site read the mixture. No acknowledged save was lost. Such a handle now gets `EIO`
(714b370).

## Where the checker was wrong

| Mistake | Change |
|---|---|
| A slow save whose last step failed was taken to have had no effect | It counts as come apart, like any other slow save |
| SIGTERM reached a node in the moment after `exec`, and was called an unclean stop | The node first has up to 5 s to install its handler |
| Flipped bytes often fell in files of zeroes | Only bytes in use are chosen |
| All nodes of a site had to show another site's version in the same instant | They may differ by the 0.3 s that `semantics.md` states. No run had failed for this. A save that has returned gets no such allowance. |

When three seeds failed with saves of 10 to 12 s on a full disk, I allowed such saves the minute that `content.md` states for
reclaiming. A review found that to be a loosened limit, since the minute is meant for huge trees and the cause was unknown. It
is 10 s again, and the waits turned out to be a bug. The 13 passes at c561979 had the minute, so they prove less.

The limit of 10 s on a call depends on the machine. At load averages of 200 to 330 on 32 cores, four runs broke it with calls
that were slow in every step. They count as failures, and the limit stayed. Only the short seeds of `make test` have more time.

## Totals

All on one shared and very busy machine. Most runs lasted 2 minutes, and the first ones 20 to 90 s.

| Build | Seeds | Passed | Saves | Faults | Why the others failed |
|---|---|---|---|---|---|
| Up to 1971e64 | 28 | 0 | 106,597 | 673 | Shared documents, in every seed |
| c2cb75e | 8 | 3 | 29,214 | 188 | Stale editors |
| 9ff2de9 | 6 | 6 | 31,339 | 222 | |
| cef3a16 | 6 | 1 | 25,205 | 237 | 3 waits on a full disk, 1 starved, 1 needless copy |
| c561979 | 20 | 13 | 102,590 | 718 | 6 needless copies, 1 starved |
| 89a2569 | 4 | 0 | 20,902 | 233 | Waits on a full disk |
| Short seeds, at cef3a16 and 89a2569 | 6 | 4 | 6,916 | 58 | 2 starved, one with a wait on a full disk too |
| **All** | **78** | **27** | **322,763** | **2,329** | |

They made 1,670,345 reads, and the faults include 213 power cuts. Another 24 runs were cut short for a newer build and are not
counted. Their histories show the hung saves above, and three more waits of 10 to 15 s.

Some checks are thinly exercised. Two sites were left in peace without the primary for 25 s only twice in those runs, so
`SharingWithoutPrimary` rests on four comparisons. [Planted bugs](planted-bugs.md) have their own entry.

## The campaign of 50 seeds

**Fifty consecutive seeds have not passed yet.** These runs are in addition to those above, ten fleets at a time.

| Build | Seeds | Passed | Saves | Faults | Why the others failed |
|---|---|---|---|---|---|
| 0a6a551, from seed 1001 | 10 | 8 | 34,672 | 290 | Two saves of 10 and 12 s, at a load average of 300 to 420 |
| f48127a, from seed 2001 | 20 | 18 | 127,112 | 743 | 2009: the mixture above. 2011: see below. |
| 3519577, from seed 3001, eight at a time | 8 | 7 | 67,253 | 320 | 3001: a save under a `.bak` name, see below. **Not fixed.** |

The first two were stopped for a fix. In seed 1008 all four sites stalled at once, which only the machine can explain. In 1010 the disks were
full, and rounds of reclaiming took 5 s each, of which a call can wait for two. That is a weakness of ours, and is not fixed.

Seed 2011 ended with a `Recovered/` directory, which the checker takes for a bookkeeping file. A node had been cut off for 10 s in
the middle of making a new file, and `semantics.md` allows the directory then. So the checker is probably too strict there, but
it does not look inside `Recovered/`. It turned out that the checker was right: see [saves without a file](saves-without-a-file.md).

### Open: a concurrent save ends under a backup's name

Seed 3001 (4 sites, 3 nodes each, 120 s) broke `NoLostSave`. The bytes are whole at every site, but a save by replacement must fork
under the document's name, and this one is at `plan (conflict from skarv 2026-12-31 k55k).bak`, where nobody would look for it.

| Time | What happened |
|---|---|
| 23.9 to 50.7 | The clock of skarv-1 is days behind, which dates the name to this window |
| 33.33 | skarv's flapping link returns, so other sites' entries are arriving |
| 33.65 | skarv saves `plan.dwg` as AutoCAD does (original to `.bak`, temporary file to original): its only such save in the window |
| 35.78 | bergen saves `plan.dwg` in the same way, from another parent. This is the version that ends as `.bak`. |

skarv's editor never read bergen's version. The guess, not yet confirmed: skarv's save went into the log as its separate steps, a true
rename to `.bak` among them, and bergen's write followed the renamed file. The first thing to try is a test that delivers a remote
write to the same file between the two renames.
