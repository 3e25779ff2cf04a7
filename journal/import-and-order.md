# Why the import had become twice as slow

## The problem

Since entries say what they must be shown [after](arrivals.md), an import took 2.0 to 2.4 times as long as at 0ec16ca0. In a profile, `word_on_order` was 45% of the executing thread. For each file it

- read two rows, to see whether a database's log lies beside it;
- read one, for what the site had witnessed under its name;
- rewrote a list of [newcomers](revisions.md) by name, of some 200 bytes in a random row, and one by folder. Each such row is then compressed, logged, applied and compacted.

## What was tried

`hawser-bench size --files N`, each build with its own benchmark, in turn, on eight cores of a quiet virtual machine with ext4. Every byte was right in all runs. 96617ca has no import.

**First: the same rows, read side by side,** and each list written once for an entry. The import's own look-ups of names were shared out too.

| 600,000 files | Seconds | System time, s | Bytes written for a file |
|---|---|---|---|
| 0ec16ca0 | 17.9, 18.3, 20.9 | 7 | 1,645 |
| a7fbd9a3 | 41.6, 41.3, 47.2 | 9 to 11 | 2,515 |
| Before the change, 86178a2b | 44.4, 39.9, 45.5 | 9 to 10 | 2,970 |
| Side by side, 7a366b22 | 40.6, 36.9, 40.5 | 16 to 17 | 2,970 |

**That gained a tenth, and we had expected nearly all.** An entry has about 100 files, so waking the helpers four times cost much of what they did. And an import waits for each command to be logged and applied, where the rows written count, and not those read.

**Then: fewer rows.** Only the lists are still made side by side.

- Nobody else can have touched a name in a directory that this very command has made, so nothing is looked up for those. The result is the same.
- For 16 files or more in one directory, a bounded scan of its names says whether it has any database's log. The result is the same.
- An import stops listing newcomers after 262,144 things, which is as many as the lists by name hold. After a pause of 5 s it counts as another.

| 1,000,000 files | Seconds | Processor, s | Bytes written for a file |
|---|---|---|---|
| 0ec16ca0 | 30.5, 32.2, 37.4 | 96 to 110 | 1,815 |
| a7fbd9a3 | 70.7, 73.3, 69.4 | 148 to 151 | 2,815 to 3,040 |
| **Now**, f6e6c0c6 | **43.9, 41.3, 42.6** | 113 to 118 | 2,190 |

The three changes were not timed apart.

## What it costs, and what is left

Of a longer import, the site now remembers the first files where it remembered about as many of the last. If an older file is deleted within ten minutes, a vessel keeps it until its imported replacement has landed only if that is among those.
In return, such an import no longer pushes out all that people save meanwhile.

**The aim of being no slower than 0ec16ca0 is missed: it takes 1.3 times as long.** The first 262,144 files still write their lists, which by the rates above explains most of the 10 s. So a larger import should come closer, and a smaller one gains little. Neither was timed.
To list no imported file would end that, but a vessel could then be left with neither version of a project that was imported over its earlier revision.

`tools/sim/tests/all/imports.rs` counts the rows.
