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

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

It needs root, or the user who runs the node. It keeps bytes, owners, modes, POSIX access control lists, extended attributes, and the modification
times of files and directories. **Whatever it cannot carry over exactly it lists, and then it exits 1.**
It keeps no other times, nor the flags of `chattr` that only tune how a disk stores a file.

A directory is read with the node's rights, or with root's if root gives the command, and other file systems mounted inside it are left out. An archive may be in the ustar, GNU or pax
format, with sparse files and a label, and plain or compressed with gzip, bzip2, xz or zstd. bsdtar needs no option. GNU tar needs `--xattrs`: with neither
that nor `--acls` the archive has no lists, and with `--acls` alone whatever has one is left out.

| The source has | The import |
|---|---|
| GNU tar's incremental archives | Lists each unchanged file that the tree lacks, and each renamed directory, and exits with 1. It renames nothing |
| An NFSv4, macOS or other list that says more than the mode | Closes the file or directory to all but its owner, and lists it. Samba's `security.NTACL` is kept, for Samba to enforce |
| An attribute whose name Linux does not have, such as `com.apple.FinderInfo` | Keeps it with `user.` in front, and lists the file |
| An attribute of over 64 KiB, or a pax record that Hawser does not know | Brings the file without it, and lists it |
| The flag immutable, append-only or no-dump, or any flag that an archive records | Brings the file without it, and lists it. GNU tar records no flags |
| Hard links | Makes a separate file of each name, with the same bytes and rights, and lists them. That alone is no failure |
| Two names that differ only by case, in a fleet that ignores case | Leaves out the second, with all that is beneath it |
| An SQLite database, or its `-wal`, `-journal` or `-shm` file | Leaves it out if the tree has a database or log for it that is not the source's. The one would damage the other |

Without `--mirror`, an import never replaces or deletes a file that was there before it, and never gives anybody more rights to what is in the tree.
If it is interrupted, run it again. A directory's file that is there with the same size, time and rights is then not read, unless the tree's bytes are found lost or damaged; an archive's is compared.
Names that the tree has and the source's directory lacks, such as files deleted there since the last import, are listed and stay. That alone is no failure,
and their directory keeps the time that it has.

- A directory that is there already with another owner, mode or access list is left out, with all that is beneath it. If it is the right one,
  give it the source's rights by hand and run the import again.
- The directory that `--to` names is made like the source's top. If it is there already it stays as it is, and if it lets in people
  whom the source's top keeps out, the import stops.
- Where an archive has files without their directory, they go into the tree's directory of that name. If there is none, one is made that only
  you may enter, until an archive describes it or you open it. The import lists those.
- An archive may describe a directory only after its contents. So what goes beneath a directory of the tree that it has not described yet, the destination included, is
  kept from users until the archive ends. If the tree's directory turns out to be more open, the archive's files in it are
  closed to all but their owners, and listed, even if an earlier run brought them. That is the one change of rights that an import makes.
- If an archive has a file twice, the last counts, as with `tar`. If a run was interrupted between the two, the next leaves the last out and names it: delete the file and run it again.
  A directory that comes a second time with other rights is treated like one that was there already.
- Owners go by number, not by name. A tar stream must be one archive: if anything but zeros follows its end, the import fails.
  So it does, after importing all, if there are more zeros than `tar` adds by default. Zeros in place of a file's data, or within the last 10 KiB, make
  another valid archive, and no program can notice them. Keep archives compressed, since that adds a checksum.

People may go on working in the source, and need not be trusted. No link inside it is followed, nor another user's link in the path that you give. A file or directory that
is swapped or changed while it is read is left out, as is a database or its log if the other changes meanwhile. So is the node's own data under any name. Nothing goes into a directory of the tree that has since been
moved away, or given other rights. A path may have 4,096 bytes. In a tar stream the headers of one entry (long names, attributes, a sparse map) may
take 8 MiB, a sparse file 16 TiB and unpacking 256 MiB of memory, and a million things may wait for the archive's end. Beyond that the import fails.
