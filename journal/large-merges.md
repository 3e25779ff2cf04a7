# Merging large folders without stopping the site

## The problem

An office and a vessel each import their copy of one archive of 400,000 files. When they met, no save returned at either site for 10 to 19 s, anywhere in the tree. A profile showed one function:
a file that becomes a conflict copy [must get a new change time](bugs/incremental-backup-misses-conflict-copy.md), and to find those it compared every name that two merging directories share, all the way down, in one command.
The merge itself costs nothing, since names are derived when they are read.

## The options

Only the last was built.

| Option | |
|---|---|
| Work the change time out at `stat` | Easy for a merge: a copy takes the time at which its directory merged. But when directories part, nothing shows any more which files had been copies. |
| Date all that is beneath the directory, by one row | The next incremental backup would take the whole archive. |
| Walk in slices | Chosen |

A walk is a row with the directories and a cursor (`tree/src/shown/renamed.rs`). The command that merges them looks at 512 names, so a small merge is dated at once, as before. Ticks do the rest, at ten names for each
millisecond that has passed. The tree from before the command is gone by then, so the walk asks another question: what would these directories show together, and which of those things lack the name that they want?
That is the same for a merge and a parting. A merged directory that is only moved starts no walk; it used to take two.

No operation has changed, nor any name. Change times belong to one site.

## Results

`tests/defects/load/merging-large-folders-stalls-sites.sh`, once each, on four cores of a loaded machine, lightly optimised: the longest save took 25 s before, and 0.37 s after.
A test in the simulator counts the rows that a command reads, for 1,000 and 4,000 files.

Since level 5, [`stat` does not wait for the walk](whole-renames.md).

## What is left

- A copy that was one already gets a new change time too, if the other directory has its name.
- Counting the conflicts still reads every name in merged directories. That is no command, so it delays only `status` and `conflicts`.
- Where over 32 directories merge under one name, a command that looks up many names reads them whole.
