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
