# Dropping history

Every save left a log entry and a row for its old version, for ever. All figures here are single runs of an `opt-level = 2` build, on a
shared machine with a load of 150 to 380 on 32 cores.

## Who may drop what

| Choice | Instead of | Why |
|---|---|---|
| An acknowledgement is an entry in the site's own log | A field of the status message | It is signed, relayed and carried on disks for nothing, and commits after all that the site did before. By default there is about one a day, and none while nobody works. |
| `Forget` is an operation on one object | One entry that says "all before CSN n" | That would have had every site scan its tree, and redo every queue at once. An operation goes through replay like any other, in slices. |
| The primary finds what to forget in the entries that it truncates | A scan of the tree, or an index by age | A write names the version that it outdates, and a delete its file. |
| Every operation has an outcome, whatever it names | Refusing work from a site that is too old | A restored site can hand its entries to a third that has not yet heard of the forgetting. One would accept what another refuses. |
| Deleted directories stay | Forgetting them too | An operation on a file reads no other object, which is what lets replay use threads. It would have had to ask whether its parent exists. |

So acknowledgements keep the outcome *good*, and the rules keep it *safe* without them. An early drop costs history, a conflict copy or a
file under `Recovered/`. A rename of a forgotten file does nothing. No saved bytes are lost.

A forgotten version counts as its file's first, so no rule needed a new case. Old versions name their branch by position, so only the
last branch of a file can go: a deleted original stays for as long as its conflict copy lives. A row of under 100 bytes for each origin stays too,
since it is how a restored site's entries are known to be old.

## Two wrong guesses

The first version acknowledged at any moment with nothing tentative or incoming. We reckoned that such moments are common. The simulator,
which settles, agreed. In the soak benchmark the log was at 91,000 commits after 100,000 saves, where about 4,000 were due. A site now
notes a commit, and waits only for the files that it then finds incoming (`replica/src/reclaim/pledge.rs`).

The log still grew, to 72,000 after 80,000 saves. Sweeping, truncating and acknowledging took turns, 64 entries at a time. Now one command does 256 of
each. Then it grew a third time, rightly: saving flat out, the office left the vessel 70,000 commits behind, and status named the vessel.
The benchmark is now paced.

## The soak

    hawser-bench --seed 1 soak --rounds 80 [--retention 30d]

Two sites save 2,000 small files at 250 a second. A retention of 10 s stands for 30 days. The office:

| Saves | Commits kept | Tables, MB | Memory, MB | | Nothing dropped: commits | Tables | Memory |
|---|---|---|---|---|---|---|---|
| 16,000 | 3,806 | 2.4 | 235 | | 23,950 | 4.5 | 191 |
| 48,000 | 3,450 | 11.9 | 321 | | 71,000 | 17.7 | 281 |
| 96,000 | 2,981 | 3.6 | 373 | | 142,086 | 72.3 | 329 |
| 152,000 | 3,944 | 12.4 | 437 | | 228,730 | 59.4 | 359 |

The log and the tables level off; the tables go up and down with compaction. **Memory had not levelled off when the run ended,** and is higher
with reclaiming. We believe that it is the store's block cache, which is bounded at 537 MB and which reclaiming reads through. That has not
been checked. Saves were slower too: the median of the periods' p99 was 27 ms, against 18. That is with a round of truncating each second, where the default is one an hour.

**A longer run** had a site of three nodes and one of a single node, 60 saves a second by various patterns, and both block caches cut to 8 MB. Anonymous memory, in MiB:

| Minutes | Saves | Leader | Followers | Single node |
|---|---|---|---|---|
| 5 | 18,000 | 232 | 174, 178 | 202 |
| 15 | 52,000 | 307 | 224, 225 | 273 |
| 30 | 107,000 | 339 | 266, 253 | 310 |
| 50 | 176,000 | 365 | 283, 274 | 337 |
| 73 | 257,000 | 370 | 296, 287 | 357 |

With the usual caches the first quarter of an hour was much the same, so they are not the cause. In a sampled profile of the heap after eight minutes, the stores' memtables were half of what was
in use, apart from FUSE's buffers, and the site log in memory came next. All that had grown most since the fourth minute has a bound. No leak was found, but that does not rule out a slow one.

The first run wrote too few bytes for any pack to be rewritten. With `--files 200 --bytes 200000 --rate 40 --rounds 60`, the office's packs went up and
down between 49 and 253 MB over 10,800 saves, which come to some 650 MB.

## Catching up without the log

| Way to find the difference | |
|---|---|
| Stamp each object with the CSN of its last change | Says nothing of what has been forgotten, nor of trees that have gone wrong. |
| A Merkle tree, kept up to date | Several hashes and rows for every operation, for the sake of something that happens once in years. |
| **Digests of ranges, worked out when asked** | Chosen. Nothing on the path of a save, and it also finds the files behind an alarm. Both ends read their whole state a few times. |

Differences are staged beside the tree, so a transfer that breaks loses nothing, and the next compares against what is staged. Adopting them
in one command would stall a new site for minutes. So the logs switch at once, and the objects follow in slices, each after the directories above it.

    hawser-bench --seed 1 transfer --files 300000

| 300,000 empty files | Seconds | Bytes on the wire |
|---|---|---|
| All of them, by the log | 12.0 | 557,556 |
| All of them, by a transfer | 60.1 | 2,163,979 |
| 1,000 changed, evenly spread, by a transfer | 11.5 | 513,693 |

Empty files with numbered names compress far better than real ones, which flatters the first two rows. A changed file costs about 500 bytes,
we think mostly digests. We have not run it at 30 million files; a new site of that size should start from a seed.

A state bears no signature, so it is taken only from a primary. At first a primary that had just started took one from anybody who claimed to be ahead. A review
saw that any member could so replace the whole tree. It now wants its own signature on a commit that it lacks.

[Rejoining](rejoining.md) has since replaced much of this: a state is signed, any site can serve it, and only what differs is read. What is left is listed there.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### Keeping the metadata bounded

The log, old versions and the records of deleted files are dropped once two things hold: they are older than the fleet's
**retention**, and every site has acknowledged them. Age alone never drops anything. It happens in the background.

The period counts from the commit, and must have passed both by the primary's clock and in the time for which the primary has run. So a clock
that is wrong drops nothing early, though history may then stay for up to one more period. No other site's clock matters.

A site acknowledges about once a day, when the bytes of what it acknowledges have arrived. So one that is away, or that is more than
the retention behind with its fetching, holds reclaiming back for the whole fleet, and `hawser status` says so at every site.

That costs some hundreds of bytes of metadata for each save, and [old versions](../docs/content.md#old-versions-and-deleted-files) stay longer, while there is room for them. If the site will not return, retire it. In JSON the names are
in `reclaiming_waits_for`, and `truncated_csn` is the last commit that has left this site's log.

### A site that is older than the log

A new site, a rebuilt one, or one that starts from an old backup or seed may need commits that nobody has any more. It then
[adopts the state](../docs/fleet.md#rejoining) of any site that it can reach, and keeps all that it did meanwhile. This needs no command, unless it has been
[superseded](../docs/runbooks/read-only.md).

An open or locked file holds nothing back. A program that keeps a file open for longer than the retention,
while another site replaces or deletes it, saves a new file of that name,
or a conflict copy if the name is taken.

### Trees that differ

The primary signs a hash of its committed state with its commits, and every site compares its own as they arrive, however busy it is.
Sites that have nothing tentative or incoming also compare digests of what they show: whenever they connect, and with the primary when the fleet has been
quiet for half a minute, at most every ten minutes. A difference means a bug, or damage that no checksum caught. Both ends then log `ALARM`. As soon as both
are at the same commit they find the files, without listing the tree, and name them to administrators in `hawser status` (`diverged` and `differing_paths` in JSON).
