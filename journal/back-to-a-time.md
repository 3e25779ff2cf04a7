# Back to a time

## The problem

After 2,000 files had been overwritten and renamed, `restore --since` said "Restored nothing" and exited 0. The history knew versions and deletes, but no earlier names or modes,
and a dragged folder left no trace (`no-way-back-to-a-time`).

## Where the past comes from

| Option | Verdict |
|---|---|
| Snapshots of the rows, every hour | Not built. They give only some times, cannot tell users apart, and pin every overwritten row in the store |
| A row for each change, indexed by directory | Not built. It adds a write to each replayed operation, and replay bounds catch-up |
| Read the log backwards | **Chosen.** The log is kept as long as the history is. A move has its old place, and a save its old version. It also works on what 7106f08 logged |

The log lacks one thing: what a change of attributes replaced. Putting that in the entry would cost bytes on every link, and Samba sets an attribute at each save. So each site notes it
in `Table::Former` as it applies the operation. No other operation pays.

The price is that a question reads all the log's segments, and one object for each operation since the time that is asked about. Bisecting by time was rejected: one clock that
had been set back would silently hide changes.

## What went wrong

- The first planner went by identity alone. In one of six random histories a second run still found nine steps, though the tree was right. A restore that renames a file away and
  makes another under its name is sealed as a save, which swaps the two identities. Now a file needs no step if its place has one just like it.
- A directory's date was put back before its contents, which moved it again (one of 40 histories).
- A `-wal` file was taken for a file like any other. `--by` brought an old one back beside a later database, and SQLite lost two commits; naming the database alone gave it without
  its log. Now the planner pairs them (`past/src/route/databases.rs`), and the step relies on the database's bytes, since the database's own step may be left out.
- What had been moved into a private folder went back out with all that had been written in it since. Closing it to all but its owner was rejected, as a second run
  would undo that. It is left out. The test is cautious: work from just before the move counts too.
- The random histories had one site, root, and names with case. So they missed that a copy gave a contested name to either version, that what two sites had made got two steps,
  that nobody but root could remove a directory, and that a change of case could not be undone.

## Figures

20,000 files of 2 kB in 200 folders, all overwritten and renamed, on three nodes: 60,402 changes. With a lightly optimised build, at a load of 200 on 32 cores, one run:
`log` and the preview took 4.4 s each, and the restore 67 s. It sends 64 files in a command, one command at a time.

## Noticing a burst

Each node follows the log by itself, so nothing is stored or sent, and a vessel's burst is noticed ashore when its entries come, before their bytes do. Counting runs needs no row of the tree.

Telling a build from ransomware is a guess. Age alone fails both ways: Monday's rebuild replaces Friday's files, and a day's new drawings are work. Entropy needs the bytes, and the
firm's formats are compressed anyway. So it goes by owner, age and name together (`past/src/worth.rs`). The thresholds have not been tried on a real firm's traffic.
