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

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### What a restore does

- `--version` saves the old bytes as a new version, with the present time. What it replaces stays in the history. If the present
  file is open to people who could not read that version, it is replaced by a file with the old permissions, less any right that has been taken away since, and the restore says so.
  It is refused while a program at this site writes to the file or has it locked, and for a database that has a `-wal` or `-journal` file.
- A directory's restore brings a database's `-wal`, `-journal` or `-shm` file back only beside the version that it was beside. It leaves out, and names,
  one that SQLite has gone on without, or that was removed after another database was copied in.
- Without `--version` or `--at` it replaces nothing: a name that is in use is left alone, and the file that had it is reported as left out. So an interrupted restore can be run again, and
  two sites that restore the same things end up with one of each.
- Deleted files come back with their modification times, modes and extended attributes. They are new files, and their earlier
  versions stay listed under the path that they were deleted from. A directory gets the time that was last set on it, or when something last came into it, if that was afterwards.
  So does one that has been made again, as by an interrupted restore, unless it holds anything new.
- A directory comes back with what was deleted **along with it**: all that went since its remover began, going back to the last
  pause of over a minute. What came and went during a pause does not shorten it. Files that were deleted before that stay deleted. `--since` draws the line elsewhere.
  A later directory of that name from which nothing was deleted does not count.
- `--since` takes in what was deleted in that time by the deleter's clock, and also what this site only heard of in that time, such as the deletes
  of a vessel that has just come back.
  If this site's own clock was put forward before the machine that you ask was last started, add that much. Nothing else goes by clocks.
- A conflict copy comes back as `hull (from skarv 2027-01-04 10.33.25).dwg`. Of files that had one name in turn, the last comes back.
- Files go back only into the directory that they were deleted from, or one of that name with the same owner, mode and access lists.
  If something else has the name, be it a file, their directory comes back beside it, named like a copy, and the restore says so.
- It reads the old bytes first. If they are damaged, and no node or site sends sound ones, it leaves that file as it is.
- At its end it compares the tree with what it was to bring back. If anything differs or is left out, it says what and why, and exits with 1. It also names what came back with [another owner or other rights](../docs/history.md#who-may). Each list stops at 10,000.
  For what is withheld from you though you deleted, owned or shared it, it names only the directory.

### Back to a time

`--at` undoes the changes that were made after that second: names, places, bytes, owners, modes, extended attributes and files' dates. What has been made since is
removed, and what has been moved in goes back. It asks first, unless given `--yes`. Afterwards it prints the command that undoes it. If it is interrupted, run it again.

- A time is an age with its unit, such as `2h`, or a date and time, in this machine's zone unless it names one. Changes go by the clock of the site that made them, as `log` shows them, and may be dated two seconds late.
- `log` gives a deleted conflict copy its own name. Of a delete that was undone it says "tried to delete", which is the action `kept` in `--json`.
- If nothing was at the path then, the path stands for wherever its present holder was.
- With `--by` or `--site`, other people's later changes stay. A file that somebody else has saved since keeps their version, and is named.
- It leaves out a file that is open for writing, locked or still incoming, and a database with a `-wal` or `-journal` file. It then exits with 1.
  Such a log comes back only beside the version of the database that it belonged to. A database that you name brings its log along.
- A file that is left out does not lose its name to its conflict copy, so a later run can finish the job.
- What has been moved into a closed directory and worked on stays there, and is named, if moving it back would open that work to others.
  That includes work in files that are still open or locked.
- A new file that stayed open until it was deleted comes back where it was then, as it was last saved. If that save was after the time, it is named.
- What you own goes back even if you have made it read-only.
- Changes that have not reached this site are not undone. Run `hawser wait` first.
- A site does not know what a change of attributes replaced if 7106f08 applied it, or if it came with a whole state. The restore names those files.
- A directory's date goes back only if the directory is made again, or somebody has set it since.

`log` covers a week by default, and lists at most the newest 100,000 changes. Both commands refuse beyond two million, and `--at` refuses a time that the log no longer reaches.
Given such a time, `log` lists what it has, says how far that goes, and exits with 1.
They show a name only to somebody who could list its directory then, and can now.

### Browsing the past

- No listing shows `.hawser`, so backups and searches pass it by. The name is taken, at the top only. If the tree has something there already, that shows instead until it is renamed.
- Any second can be typed, as far back as the history, this site's log and its last half million or more moves, changes of attributes and arrivals reach.
  A site that has taken over another's whole state cannot know what it showed before. Such a second does not exist there.
  Nor, from level 5 on, does one at which the whole site was down, or between a backup or old disk and the start from it, if it has since got older changes from elsewhere.
- `ls .hawser/past` offers the seconds before the fleet's last 16 changes and your own. Further back it offers quarters of an hour for four hours, hours for two days, and then days, where anything changed.
- You need each right both then and now, and for old bytes [those of the history](../docs/history.md#who-may).
- Bytes that are not here are fetched at the first read, which fails with `EIO` if no site within reach has them.
- A conflict copy shows as `hull (from skarv 2027-01-04 10.33.25).dwg`. A directory has the date on which it was made, or that was last set on it.
- After a node starts, the first look reads its whole log.

### What is in a file's history

The versions of the file that has the name now, back through any renames, and then those of whatever was deleted from that
name. That includes a conflict copy that was not kept. A conflict copy that still exists has a history of its own.
At most 10,000 versions of one file are listed, 100 earlier holders of one name, and 10,000 deleted names of one directory. An id or a time still reaches the others.

A file that is deleted, replaced or emptied leaves its last save, however briefly it lived and even if it is still open. If other sites had yet to be told of that save, it is listed as a deleted file of that name.
Lock files, SQLite's journals and an empty file that is replaced at once may leave nothing. One user's saves that change only a part of a file may count as one, if it stays open or they come within two seconds.
Each version keeps its last owner, mode and attributes. Asked about a name that a file has been moved from, `history` follows it.

### Who may

Nobody learns more than the mount would tell them, and each directory on the way counts, deleted ones too.

A version's permissions are those that it had when it was saved over or deleted. So replacing somebody's file gives you no right to its past, and
opening a file up, or moving it out of your home, shares only its present version. Nor does opening or moving a whole directory share what was
deleted or saved over in it before. That stays with whoever saved it, and the user or group that the directory admitted; if the directory had
an access list, any change of that leaves only the first. To own the file, or to have deleted it, is not enough. A file that is restored after such a change comes back closed to all but its owner.

Root gets everything back with its old owner, except that `--version` undoes no `chown`. Such a file stays its present owner's, or becomes root's if the version was closed to that user and the file's group. What anybody else restores becomes theirs, as if they had copied it: it loses
set-user-id bits and capabilities, and keeps its group only if they belong to it.
