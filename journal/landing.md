# Landing and replay beyond one thread

## The problem

In port, small files should catch up at 40,000 a second, and the log at 100,000 entries. They went at 15,000 and about 20,000. **Both targets are still missed.**

Figures marked † are processor times from profiles on four cores of a machine with a load of 100 to 300, with disks in memory. The others are from an idle
machine of 32 cores, on which two or three benchmarks ran side by side. All are single runs.

    hawser-bench fast-links --work small --links port --size 3
    hawser-bench replay --nodes 1 --files 30000 --shore 100000 --vessel 20000

## Rooflines

On eight cores a file may take 200 µs in all, and 25 on any one thread. An entry may take 80 and 10, and that must include landing what it makes incoming.

| At the receiver†, µs | Before | After |
|---|---|---|
| A small file, in all | 235 | 185 |
| on the puller's thread | 42 | 21 |
| on the thread that executes | 40 | 17, of which 7 are its share of the parts |
| An entry, in all | 180 | 170, with 14 for [carrying rows](rows-in-the-log.md) |
| on the thread that executes, besides its share | 64 | about 14 |

So the single threads were the limit for small files. For the log the total is: 170 µs allow 47,000 entries a second on eight cores. That profile is flat.
Replaying takes 35 µs, landing 25, the checks at a command's end 25, the puller 17, writing and compacting 19, and signatures 1. Decoding records and reading rows
are a sixth each, spread over all those. Each side edits a third or more of that tree, so it has far more conflicts than a real one.

## What was done

| Change | Its own gain†, by the profile |
|---|---|
| Parts store all of a file's own rows, and leave only names and inode numbers (`tree/src/part.rs`). A directory is dated and looked at once for a command | Landing: 25 to 8 µs a file on the executing thread |
| A file that has only appeared or got a new version skips the questions about backups and companions | 7 µs a file |
| The other checks at a command's end only read, and are shared out (`View::map`), as are signatures | Over 30 µs an entry left the one thread, less its share |
| The puller reads wants in the same way | 17 to 4 µs a file on its thread |
| Small files are stored where they are rebuilt, hundreds to a write | 7 µs a file on that thread |
| Lanes of the state's hash are added without a copy | 8 to about 3 µs an entry |
| A hot row stays when it is written, and flags that a command sets and clears leave no tombstone | Not measured apart |
| The primary's word that it holds the bytes is replayed in parts too | Not measured |
| An outcome's rows are compressed in pieces, side by side | 7 to 3.6 µs an entry on the leader's thread, with four cores |

Reading rows ahead on other threads is gone, since the parts read their own. And a command no longer waits for a helper that has not begun, which is what made
[parts slower on an overloaded machine](parallel-replay.md#what-it-costs).

Before the site log carried rows, 90,000 small files in port took **3.38 s instead of 5.97: 26,600 a second against 15,100**. The puller was then busy for 2.9 s of that, and so were the rounds of the site log.
At 100 Mbit/s the last landed after 6.7 s, or 1.9 floors. Bytes alone are over 1.4 floors there, so 1.3 needs shorter names for blobs, and not speed.

## Slices while people save

| 90,000 small files | Landing slice: versions, ms to execute | Slice of entries, ms | All landed after |
|---|---|---|---|
| At most 128 entries or 96 versions | 88 in 2.4 | 3.1 | over 10 s |
| 256 of either | 234 in 3.5 | 3.7 | 5.2 s |

Most of a small slice is a fixed cost, so they now grow with the threads that share them: on eight cores to 256 entries or 192 versions, from 64 and 24.
On four loaded cores 30,000 files then took 2.9 s instead of 7.9. Saves at the receiver were at 40 ms at p99 against 46 before, and 10.5 when quiet. No call took over 57 ms.
**The limit of 1.5 times quiet is missed there, and was not measured on an idle machine.** The log gained little on those cores: 29 s against 33, with 2.3 s of landing after the latter.

## Ten times the size

With 300,000 files and 1.2 million operations the vessel spent† 214 µs on each, against 150 to 170, and its peak memory was 1.23 GB, against 0.5. So the rate falls by about a quarter.
Ten million operations in 30 million files were not run: making them would take over two hours.

## Wrong guesses, and what is left

- **We expected the store to be the limit.** Its reads, writes and compactions are a quarter of the time, and hardly any of them are on the one thread. So no other store was tried.
- **The replay benchmark loaded what it measured.** It asked for the status of a directory, which goes through all that is incoming: a quarter of the vessel's time. It now asks about a file.
  The "before" figures above leave that out.
- A busy file lands again after every slice of entries that saves it. Most of that work could be spared.
- The receiver compresses each small file for its disk (24 µs), after the sender has unpacked and compressed it for the link. In port it could go as it is stored.
- A record is decoded about eight times between an entry's arrival and its landing, at 2 µs each.
