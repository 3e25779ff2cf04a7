# Import and restore carry a thing over exactly, or say so

## The problem

Twelve reproductions had one root. An import exited with 0 and had dropped a file whose directory differed only by case, every folder's date,
an NFSv4 access list, or the real name of a stream. It decided on a database's log by what it had read so far. A restore guessed whose log a
file was. The report had only two outcomes, imported and left out, so whatever lay between them counted as imported.

## One ledger

All that is said about a path goes to `Ledger` in `import/src/report.rs`, and the exit status is computed from that. A thing can now fall short in part.
The readers list what they *know*, and report the rest: pax keys, names of attributes, kinds of entry. Before, they listed what to refuse.

- **An access list that cannot be expressed.** Stopping, as the text form did, makes an NFSv4 server impossible to move. Leaving the file out loses its bytes.
  Translating denials into a POSIX list is a guess. So the file comes in closed to all but its owner. An NFSv4 server makes up a list for every file, so one that only repeats the mode is dropped.
  Lists are known by the names of their attributes: one under a name that is not in `attributes.rs` is reported, or kept as it is, but closes nothing.
- **Names that the source has lost** are listed, with status 0. Nothing was left out, and importing several sources into one directory is ordinary.
- **An archive's files are compared by their bytes.** A compressed stream's checksum comes at its end, so a damaged file is in the tree by then, with the right size and time. A second run used to skip it.

## Reading tar

The tar library's reader was wrapped in a tape recorder, to get at the headers that it misreads. Labels and three sparse formats would each have needed another trick,
so `archive/blocks.rs` now cuts the stream, and the library decodes only fields. 33 archives by GNU tar, bsdtar, busybox, pax and Python are compared with their source. star was not to be had;
its keys are handled untested. What differs between the programs:

- To bsdtar `mtime=-2.25` is -1.75, and to GNU tar -2.25. Only the name of the extended header tells them apart.
- bsdtar writes access lists only as text, with numbers beside the names, and those are read. GNU tar's `--acls` has a name wherever the user has one, and is still refused.

## A database and its log

Renaming every doubtful log to `NAME-wal.restored` was considered. It can damage nothing, but each restored database then lacks commits until somebody renames its log.

An import needs no guess: a database or log may come beside the other only if that is the source's own, and until the source has ended it waits. That also stops a newer database from coming beside
an old log, which nobody had reported.

For a restore, two earlier rules went by times and by the order of saves, and neither can tell `cp log; cp database` from SQLite's own save. Comparing pages cannot either: a log does not name
its base. But SQLite's saves *claim* the name, and the log has that. What is still judged by time is whether a log went with its database or because another was copied in. If that is unclear the log is left out, and named.

## Folders' dates

A time that is set on a directory always was in the log. Each site lost it when the next file landed, which on a slow link is long after. Now a directory's row says which entry dated it, and
names from that site's earlier entries leave the date alone. No operation changed. Options that were weighed and not built:

- Not moving the time at any landing. Programs that cache a listing by the directory's time would miss new files.
- Ignoring names within a few seconds of the dating. That is wrong for `touch -d 2009 dir; touch dir/new`.
- Repeating the date with each file that is sealed after it. A new file lingers for 250 ms, so that would add an operation to nearly every file of a bulk copy. Instead, dating a directory seals the new files in it first.

The row is local, so a site that adopts a whole state does not get it. Mending that takes a new operation.

## Private files during an import

An archive may say last that a directory is private. Closing the files afterwards left them readable meanwhile, and for good if the run was broken off. Making them closed and opening them later would
make a second run find them with other rights. So they wait in memory, and a new directory waits as a closed placeholder, which keeps memory small for the usual `tar c a b`.

## A second reader's trial

A tree of 126 things was compared with its source at two sites, to the nanosecond where the format has that: names that are not UTF-8, have a newline or 255 bytes, or look like locks, logs and conflict copies;
60 levels; ids over 2^31; times before 1970 and after 2038; linked symlinks; default lists and capabilities. It held from a directory, from GNU tar (pax, gnu, incremental, depth first, and read from a mount),
bsdtar, busybox, pax and Python, on a second import, after four cuts, and through `rm -r` and a restore. So did `git archive`, `tar u`, cut and damaged streams of each compression, and
202,000 entries, depth first, with the node killed on the way.

Two dates were wrong, with status 0:

- **After `rsync --delete`**, or `tar` with a symlink that it puts off, other sites showed today. A delete is a draft for two seconds, so it was logged after the date. Sealing it early could cut a save in two.
  So a draft that changes names in a folder which its site has dated meanwhile is followed by that date again. New files are sealed first, as before, so a bulk copy pays nothing.
- **After an interrupted restore** of 10,000 things, 41 folders had today's date: a run dated only those that it had made. It now dates each that stands for a deleted one and holds nothing else.

Left as it is: a bzip2 stream with a damaged first block may be called "not a tar archive".
The compression libraries are under MIT, Apache 2.0, Zlib, 0BSD and bzip2's licence.
