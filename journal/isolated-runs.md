# A run that does not depend on its machine

CI refused a commit that had passed on a fresh clone, with 19 failures. Fleet tests had the machine's own disk, and with under 18.5 GiB free of 252 a node gives up history and raises `disk-full`.
An earlier refusal named no test at all, since a story's failure was no line of the form that is kept. [Dependable runs](dependable-runs.md) has what came before.

## The disk

| Option | Why, or why not |
|---|---|
| `disk_mib` in every lab | It misses the tests that start nodes by hand, and the crates' own |
| One image for the whole run | Programs would still share mounts and process ids, and a hung one's leftovers would stay |
| **An image, mounts and process ids for each test program,** as each story had | Chosen. One script, `scripts/isolate`, serves both |
| Always keep the images in memory | A sync would cost nothing, which is a lighter load. They go there only if the disk has under 30 GiB free, and memory has more |

The images are sparse, and are mounted with `discard`, so they hold only what is there at one time.

**What failed first:** with the image beneath a longer `TMPDIR`, 33 cases of pjdfstest got `ENAMETOOLONG` for their sockets. So every program now sees its disk at `/tmp/.hawser`.

## Names

`scripts/run-tests` names tests, stories, hangs, aborts and the checker's seeds. `scripts/whole-run` names any other step from `make`'s own error line, which needs no change to the steps.
It ends a run after 85 minutes, so that the names arrive within CI's 90.

A reader planted ten kinds of failure, and found eight faults in the first version: [the verdicts](test-changes.md) have them. Two were races in its own test, one of which would have failed most runs.

## The first whole run

It was made on a clone in memory, with `TMPDIR` on an image of 252 GB that had 15 free, at loads of up to 250 from other work. It took 37 minutes: 3,009 tests passed, and 4 failed, each by name.

| Test | Cause | Mend |
|---|---|---|
| `no-way-back-to-a-time` | It and five more older stories made their own temporary folder, on the machine's disk. CI had named it too | They use the story's disk |
| `udp-that-only-shakes-hands` | [The product](bugs/links-replace-each-other-without-end.md) | There |
| `history_gives_way_oldest_first_…` | Inferred from the log, and not seen again in 60 plays: the test stopped saving at 42 MiB free, and a sweep of 1.5 MB then lifted the disk out of being tight, which is at about 45 | It saves again if that happens. It then passed 60 of 60 |
| The checker's seed 2, `NoWaiting` | A commit of SQLite took 10.2 s, beside another run of the checker on saturated cores | **None.** It is [a known issue](dependable-runs.md#the-two-chance-failures-played-again) |

`sharp-s-overwrites-a-file-of-format-55` had failed in that refused run of CI, whose output is lost. It has its own disk, and has not failed since. **That is not traced.**

## Not done

- The phases still overlap as they did. In turn they would take about 14 minutes more, and would be a lighter load.
- Four tests still draw fresh random seeds, and the checker's clients partly ignore theirs.
- Nodes that are started by hand take no place in the budget of fanotify groups.
