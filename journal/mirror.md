# Following a server that stays in use

## The problem

Moving 40 TB takes days, and people work throughout. A second `import` refused every changed file, since it could not tell the source's change from one made in Hawser.

## Options

Only the last was built. The others were judged from the code.

| Where the last pass is remembered | Why not, or why |
|---|---|
| Nowhere: the later time wins | That is `rsync --update`, which loses one of two edits, and cannot tell a delete from a new file |
| In an attribute of each file | It replicates to 20 sites, follows copies, and is gone when Hawser deletes the file, which would then come back |
| In a table by path | Moving a folder rewrites all rows beneath it, and a move in Hawser loses the thread |
| **In a tree of records on the importing node**, each naming the tree's object | A move on either side costs one record. It is an LSM store, so memory does not grow with the source |

## Decisions

- **A move goes only from a vacant name to a vacant name.** Following inodes alone takes a save by rename to `.bak` for a move, and would carry Hawser's edit off to the backup. Swaps so become edits, which is safe.
- **An inode number alone proves nothing**, since file systems use them again. The time of birth must agree, or failing that the modification time.
- **The source's version keeps the name.** The old server is the live one until the move, and the tree already has that call, for a stale editor's save.
- **A database with a log is left out.** A plain import copies both, which is right only while nothing writes.
- New things take `import`'s bulk path, and all else ordinary calls, which can state a premise. With calls for all, and a round for each directory, a first pass over 31,000 small things
  took 9.5 times as long as a plain import. It now takes 4 times, 5.6 s, and a pass with nothing to do 0.6 s. Those are single runs on a loaded machine. It does not yet read while it commits.

## What went wrong

A save that leaves a conflict copy moves the inode to a new object. The record still named the old one, so each later edit at the source made one more copy. The story test found it.

A trial with work on both sides found five more. Two hard links both passed for one file's move, so one name never came. An empty file system in the source's place had the same inode number,
and emptied the tree. With rights changed on both sides the tree's owner stayed, and got the next owner's bytes. A file that was moved on both sides took its edits from a closed folder to an open one.
And where case is ignored, a save under another spelling went beside the old name, which was then removed.

The random test failed once in seven runs: a pass returned while the kernel still had a removed directory on loan. It now waits for the mounts, as any call does.

## An independent check

120 random histories of up to six passes, half of them with work in the tree too, compared each pass with its dry run and a comparison. No save was lost. That and use by hand found three faults, now mended:
two moves that would close a loop failed every pass, a comparison after a plain import called every file new, and another path to the same source brought deleted files back.
In 11 histories the dry run's counts were not the pass's, mostly where a name had passed between a file and a directory: it forecasts moves where the pass removes and adds. That ended when the dry run became [a rehearsal](checked-commands.md).

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

Each pass brings over the edits, renames, deletes and rights that the source has had since the last. It reads only the files whose times have changed, and those that it finds damaged in the tree, which it mends.
People can work in Hawser meanwhile.

After each step a pass checks that the tree is as the step was to leave it. If not, it names the difference, exits 1, and the next pass tries again.
A dry run is the same pass on a private copy of the tree's metadata, in the node's data directory, so it lists exactly what a pass would do at that moment.

- Use `--mirror` from the first pass, on one node, and always with the same two directories. The destination may be renamed or moved. That node remembers the pair in `mirrors` of its data directory,
  which you can delete after the move. With no memory, a pass says so, removes nothing, and keeps both versions of each file that differs.
- If that node comes back with an old disk and its site has gone on, the next pass says so and exits 1 (from level 4 on). It lists what only the tree has: look there for files that the source has deleted or closed.
  What the source has touched since that disk's time, and has other rights in the tree, counts as changed on both sides.
- So it does if the whole site has been put back, or has lost passes to `reset --log`. All rights that differ then count as changed on both sides, and files that the tree has never had are brought over again. Run `--compare` next.
- A file that a program at this site is writing or has locked is not changed, moved or removed until a later pass. Nor is an SQLite database that has a log on either side, and no file is put beside another's log. The pass lists them, and exits 1.
- A file that is moved onto a name in use, or whose old name is in use again, counts as an edit of those names.
- If a node is killed in mid-pass, the next pass may take what came last for work done in Hawser, and keep it.
- What is moved to where the pass cannot read it counts as deleted, until a pass can.
- A pass stops if the source is another directory with none of the remembered files, as when it is not mounted.
- A directory that the source has opened to more people, or moved into the open, is opened last, once all in it has been brought over. If it also shuts anybody out, only those whom both access lists admit get in meanwhile, or only its owner or root if the rights cannot be compared.
