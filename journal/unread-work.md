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
