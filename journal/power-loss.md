# Power loss on separate machines

Killing a process keeps the page cache, so it says nothing about `fsync`. The checker drops unsynced writes on one machine by
halting a loop file system. We also wanted it done from outside, to nodes that share nothing.

Nine virtual machines of two cores: three sites of three nodes, each with its own disk. Every node ran the checker's clients
(`hawser-check work`) for 150 s, recording to a disk that kept its power. The links were not shaped. In turn we cut the power to
a node of the primary, a node of the vessel, the whole primary, the whole vessel while it was cut off, the whole third site, and
then all nine at once. That is 20 restarts, each with nothing but `hawser serve`.

| Build | Saves | Calls | Result of `hawser-check verify` |
|---|---|---|---|
| 91d5930 | 8,750 | 90,825 | No save lost. It broke `WholeVersions`, `SameOrder` and `NoNeedlessConflict`, as that build did with no faults at all ([claims.md](claims.md)) |
| 0a6a551 | 8,240 | 87,961 | Every promise kept |
| 7d35a55, after small saves had moved into the site log | 8,102 | 86,046 | Every promise kept |

Run this way, the checker has no record of the faults, so it does not judge how long calls waited. No 4 KiB block was ever half
written here, so torn blocks are tested only by the site log's and the content store's own tests.
