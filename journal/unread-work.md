# One rule for unread work

## The problem

Whether a stale editor's save left a copy hung on guesses: which process had read what, which renames had made backups, who was working for whom.
A wrong guess, or a table that had forgotten, left another site's version only in the history, and nothing said so. The guesses had bred 74 bugs, and each fix was a finer guess.
Nine were open, and the manual admitted three more: reading in one process and writing in another, a preview on Windows, and overwriting after a delete.

## The options

| Option | Outcome |
|---|---|
| A copy whenever there is no proof of reading | Not built. Nearly every file came from another site, and `cp`, `rm -r` and builds read nothing |
| Proof by user, in place of by process | Not built. In a model, a mere `grep` hides the conflict |
| A mark on each file, with the age of the process group choosing between copy and record, and all other guesses deleted | About 1,200 lines fewer, by estimate. In a model of 47 scripts, 36 ended as they ask, 4 got a needless copy, 5 a record for a copy, and 2 only the history. That narrows P4 and P20, so it was not built |
| **A record beneath the guesses** | Chosen |

## The choice

`Edit::record_unread` compares what is shown before and after a call. If another site's version has gone, and the call has no proof that its process read that one, the site stores a record.
Proof is only what this node saw this process read or save. Whatever was loaded after a restart, passed on by a neighbour or inferred is marked as a guess.
The guesses now only add copies, so they could be made coarser:

- The node no longer follows which renames made backups (`moves`, `Tie::Backup`, `made`, `removed`). One function serves renames and exchanges.
- Strays are found among what the rule reports, and no longer by predicting each kind of call.
- Samba's delete is for the version whose handle it examined last.

A record is a row at one site. It adds no operation and no byte on any link, and holds no content back: it ends with the history.

An exchange of a copy with its original used to be two saves, which could land apart. A user who then deleted one of two equal files lost the bytes that they meant to keep
(`an-exchange-replaces-a-copy-that-was-kept.ron`). It is now two moves.

## What it cost, and what it did not gain

The mechanism's eleven files went from 2,298 lines to 2,199, and the rule adds 96. The new command, `hawser unread`, adds about 150 more.
That is far from the estimate above: deputies, strays and packages stay, because scripts that hold demand their copies.

A preview's read still looks like a reload. So a Windows machine that has read two versions of a file leaves a record when it saves, even if it did reload.

`hawser-bench catch-up --size quick --seed 39 --mbit 20` ends with 5 copies, all expected and none needless, both at 7106f08 and with the rule (one run each; the standard size was not run).

## A second tester

Somebody who had written none of this predicted each outcome from the manual's table, and then ran it on three nodes beside a second site.

| Tried | As predicted | Otherwise |
|---|---|---|
| 76 ways to change a file that had just arrived: vim, `sed -i`, perl, ed, `patch`, gzip, `cp`, `mv`, rsync, tar, `shred`, Python, saves as by Word, Excel and AutoCAD, another user, another node | 73 | `sort -o`, `fileinput` and a growing `fallocate` leave needless records. The first two read only after they have begun to save |
| 42 ways to save over a version that came after loading | 37 | Vim [left no trace](bugs/copying-to-a-backup-passes-for-reading.md) when it copies to its backup, and [a needless copy](bugs/stale-editors-next-save-copies-its-backup.md) when it renames. Both are fixed. Writing the very same bytes in place leaves a copy (two cases). Having the old version open does not matter once the new one is read |
| 33 of those after a restart, with the link cut | The same | Three could not save, since their descriptors had died with the node |
| `git status`, `commit`, `checkout` and `gc` in another site's repository | No copy, and `fsck` is clean | 12 records, of `COMMIT_EDITMSG`, files that the checkout removed, and loose objects. They follow the rule, and are noise |
| Forty lone writers under five kills | | [Needless copies of backups](bugs/lone-writers-backup-gets-a-copy.md), now fixed |

The table now says what misled. A record is listed under its file's last path, so one in a directory that was renamed before it was deleted has that name.
Records through Samba were not tried beyond the scripts.
