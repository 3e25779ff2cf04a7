# Can the promise checker fail?

`scripts/plant-bugs` builds one copy of Hawser with four bugs in it, each behind a switch, and runs the checker on each for
60 s: four sites of three nodes, seed 1, with the faults that should expose the bug.

| Planted | Faults | The checker reported |
|---|---|---|
| A save is acknowledged before its bytes are synced | power loss | `Convergence` once, `NoRefusal` 3,226 times: files that could not be read |
| A follower answers without a lease | isolation, pauses | `FreshReads` once |
| A conflict copy is dropped | partitions | `NoLostSave` 47 times, `FreshReads` 8 times |
| A file is `committed` before its bytes are ashore | bad links | `NoEarlyCommit` 390 times |

The third is our second form of that bug. The first made a write never fork, and the checker failed on `WholeVersions`,
`Convergence` and `NoRefusal` but not on `NoLostSave`, which is what we wanted to see work. We think that it also corrupted
the file's history, and so hid the loss behind unreadable files. The second form forks and then hides the fork.

The stale follower was caught by a single read in a minute. A rarer form of it could well be missed.

They were planted again at f37e8bc, after the finales were added, and all four were found: `Convergence` once and `NoRefusal` 2,820
times; `FreshReads` 8 times; `NoLostSave` 32 times; `NoEarlyCommit` 206 times.

And again at f19fa7b, with the stricter checker: `Convergence` once and `NoRefusal` 88 times; `FreshReads` 11 times; `NoLostSave` 17 times;
`NoEarlyCommit` 28 times. The last two also broke `NoWaiting`, on overloaded cores.
At f8ab21d the same checks found them 1 and 164, 14, 44 and 1,460 times.
