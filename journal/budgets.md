# A budget of steps for each command

## The problem

A site's commands run one at a time, so a long one stops every save. Three did work in proportion to a backlog:
[a group of held entries](bugs/large-unit-stops-all-saves-as-it-lands.md), [256 entries of any size](bugs/unit-behind-large-file-stops-all-saves.md), and [the records of a replaced folder](bugs/one-rename-stops-all-saves.md).
The second only needed counting. The third got a cursor, which [lost records](bugs/tidied-folder-leaves-no-records.md) and is undone; its figures below are of that attempt. The first cannot be paged, since a part of a group is a state that nobody had.

## Large groups

A group exists because superseded versions are not fetched. The entry that made one needs the entry that replaced it, and that follows all between them.

| Option | Verdict |
|---|---|
| Admit a group in pages | Breaks the order of units |
| Write it beside what is shown, and switch | Costs no bytes. But every lookup and listing would read through an overlay, and local calls would have to be merged into it. Not built |
| Cut each lane every so many steps as entries arrive, and pin what is superseded across a cut | Fetches old versions for every long backlog, whether or not a large group comes of it. Not built |
| Let a search give up after 1,024 steps, and only then pin the versions of the next 512 | Built: `tree/src/shown/held/stages.rs` |

A pinned version may be at no site in reach: a vessel saved it, replaced it, delivered the newest and sailed. Waiting for it would hide a unit that is whole.
So a stage waits for 30 s, and the group is then admitted in one command, as before. That verdict covers all that the site has in those lanes, or each stage would wait in turn.
The clock does not run while the stage also lacks a file's newest version, since the group could not be shown anyway. Otherwise any slow link would use up the patience.

The limit also bounds the waste. A stage whose old versions take longer than that to cross is given up, with its pins.

**Cost.** A unit whose files were all saved twice crosses twice, one stage at a time. A busy file crosses once for each 512 saves.
That was too hopeful: a tester saved 300 files ten times each, and [12.6 MB crossed instead of 2.5](bugs/large-unit-crosses-many-times.md). Stages of 4,096 steps would spare such units, and are untried.

## Measured

The most rows that one command reads, in `tools/sim/tests/all/budgets.rs`. Now no case grows by over a quarter from 1,500 files to 6,000.

| Before | 1,500 files | 6,000 |
|---|---|---|
| A unit behind one late file | 9,162 | 36,345 |
| An index around its parts | 9,167 | 36,350 |
| All files saved twice | 14,396 | 55,034 |
| One busy file | 4,774 | 18,274 |
| A replaced folder | 7,531 | 30,031 |

The longest save in the scripts of `tools/bench/stalls`: one run each, in the dev profile, with the whole fleet on two cores of a machine whose load was 250.
It was 225 ms beside a unit of 100,000 files, 169 ms at 300,000, 434 ms behind the large file, and 187 ms beside the rename over 30,000. A million files were not tried.

Every command of a seed may read 4,096 rows. The most in 900 seeds was 807.

## A wrong guess

We took the test in which both sites replace a file by renames for one of replay, since it was quadratic too. The rows went to the search, which walked the whole chain of held entries after each batch. The same limit ends that.

## What still has no bound

- A group whose superseded versions do not come within 30 s, and any group below level 6.
- A rename over a folder opens the records of all the files that it replaces.
- The removal of a directory lists each held entry that has changed a name directly in it.
- A tick seals all the drafts that are due: 4,688 rows for 260 of them.
- A file's lasting records are in its one row.
- A busy unit whose pinned version nobody has still stands until its writer pauses. Moving its cut on after a while would mend that, but on a link that is merely slow each new cut queues one more old state. It needs the puller's word that a version has no source.
- A node that is sent all of the metadata answers no call meanwhile. That is no command, and nothing was tried.
