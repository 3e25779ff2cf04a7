# Records of unread work that last

## The problem

[The rule for unread work](unread-work.md) put a record beneath the guesses about editors. That record was at one site, and ended with the history, so `cp` could
still lose a vessel's drawing to nobody's knowledge. Each wrong guess was therefore a loss, and got a finer guess: the mechanism had bred 93 bugs.

## The options

| Option | Outcome |
|---|---|
| A copy if the writer's process group is older than the version's arrival, and otherwise a record | Not built. The age of a group says little. Every `echo >` of a script that has been running for a while would leave a copy, and so would a build or a `git checkout` that such a script starts, though nothing is concurrent. It also takes a whole read for proof, which loses the version that vim or LibreOffice reads only for its backup |
| A record as a deleted file of its own | Not built. It would show twice in the history, cost a `Create` on the wire, and lose the rule that what was closed later hides what came before |
| A mark in the version's own row | Not built. Those rows are not rolled back, so a dismissal would wait for the primary |
| **A mark on the branch, which puts off forgetting** | Chosen |
| Every delete lasting too | Not built. Nearly every file came from another site, so `rm` would free no room |

## The choice

A copy needs a fact: this process had an earlier version under this name, or a descriptor of one. All else that replaces another site's version without proof logs `Unread` on it.
`Reviewed` closes that. `Forget` passes over a version whose record is open, and the primary forgets it once the entry that closed the record is truncated.

Saves in steps need no deputies. A name remembers the work that has left it, and whoever fills it is judged as if that were still there (`departures.rs`). That memory holds no bytes and
watches no process, since the record holds them. It is bounded, and what it forgets has its record.

`hawser conflicts --json` still lists only conflicts unless it is given `--with-unread`, and `hawser unread` only this site's records unless it is given `--all`. Programs take an empty list from either for "nothing happened here".

| Deleted | |
|---|---|
| `deputies.rs`, with the question between nodes | Ancestors and bystanders of `rm` and `mv` |
| `removals.rs` of the mount, and most of `unseen.rs` | Holding versions for as long as a process lives |
| `links.rs` | Guessing the path by which a thread came |
| `packages.rs` | Guessing that a directory is a document |

| Kept, though the plan was to delete it | Why |
|---|---|
| `rereadings.rs`, `outputs.rs`, and knowing `rsync` by its name | A reload and a read for a backup are the same calls. To take both for proof loses work (`libreoffice-saves-over-unseen-version`). To take neither gives every reload a copy, or gives a true conflict of vim's or LibreOffice's none |
| `editors_file.rs` | It is memory, and no guess. Without it a restart turns each stale editor's copy into a record |
| The hint that a rename makes way for a save, and `astray.rs` | They only add copies, which scripts demand and no fact gives. A lasting record is now beneath them |

So the code has not shrunk: `fs` and `tree` lose about 840 lines and gain 750, and the rule, the commands and their reports add some 370 more than they take.

Below level 5 nothing can keep a version, so a program that deletes one after reading an earlier one leaves a copy at once (`unseen-version-is-kept-below-level-5`).
So does a removal that release 0.2 was holding when its node was upgraded.

## What work leaves

`tests/defects/saves/work-in-turns-leaves-no-copy.sh`: two sites take four turns, each changing 5 of 20 sources.

| Work | Copies, at 0ec16ca0 and now | Records at 0ec16ca0, all passing | Records now | Of them lasting |
|---|---|---|---|---|
| `make` | 0 | 24 | 24 | 24 |
| `git pull`, and `checkout` there and back | 0 | 8, 7, 11 | 13, 8, 18 | All |
| `rsync` | 0 | 20 | 20 | 20 |
| A drawing with its `.bak` | 0 | 3 | 3 | 0 |

Each ran three times. Only git's count varies, probably with whether it reads a file again whose time is too close to its index's. Whether its higher counts now are chance was not traced.

One `hawser resolve --unread --dismiss` closes all. The working month, LibreOffice and FreeCAD themselves were not run, and these counts are from before `supplanted.rs`. The drawing is saved by a script: a temporary file, a delete of the backup and two renames.

## Deletes that were half of a replacement

At first a passing record became lasting only when the same name in the same directory was filled. [A tester](verdicts.md#lasting-records-at-464a5e52) lost work with `rm -r; cp -r`, and with `mv aside; cp; rm aside`.

| Option | Outcome |
|---|---|
| Sweep the passing records now and then | Not built. It races with a short retention |
| Walk a deleted directory when its name is filled | Not built. Its deletes may still be in a draft |
| **List each passing record under the routes to its file, former ones too** (`supplanted.rs`) | Chosen. An unread delete of another site's file writes three more rows, and a file's first bytes cost two seeks. Neither was timed |

A file's 101st record also closed its first, to keep its row small. A copy for each further one would bury a folder, so there is now no limit.

## Documents that are directories

A stale editor may save by putting a new directory in the old one's place. Without `packages.rs` that left records, and two stories demand copies.

| Option | Outcome |
|---|---|
| Have the stories accept records | Tried, and refused: the editor is known to be stale, so it is owed a copy |
| A copy if the process group is older than the version's arrival | Not built, for the reason above. Nor does it say where the copy belongs |
| **The routes of `supplanted.rs`** | Chosen, at some 40 lines. A version that is deleted by a program which had an earlier one is listed with its routes. It becomes a copy once one leads to that user's work in another directory |

That needs the same fact as any other copy, so `git checkout`, a build and `rsync` leave none. It watches no process, and has no limit of 1,024 parts.
`replaced-directory-gets-only-its-own-copies` has the cases that must give no copy.

## Wrong guesses

- That whoever fills a name works from the version which the call names. A new file's first save names its own empty version, and brought back what `rm` had deleted. The simulator found that at seed 0.
- That a deleted fork may be forgotten while a record keeps its ancestor. The ancestor then counted as not deleted, and a restored site showed it (seed 2592).
- That an empty version is work once something has been saved on top of it (seed 220).
- That a version whose time has come stays due. A restored site brought a deleted one back, and it was to be forgotten while it was shown (seed 200413, `overdue-version-is-revived.ron`).

## What is left

- A file's records are in its row, which each save rewrites. Two sites that overwrite it in turns for ever make that slower until somebody dismisses them. They need a table of their own that is rolled back.
- `hawser status` reads every object that has a record, and `.hawser/unread` finds all of a user's at most every five seconds. Both need an index for very many.
- A rename of a directory looks at every passing record beneath its new path in one command, and makes the copies that are due in that too.
- Former paths are bounded: 8 in each of 16,384 rows. One that is forgotten leaves a passing record.
- A record stays passing if its name goes to a directory or is filled by another site, or if it was made below level 5.
- `hawser status` also counts a record whose bytes have come back as another file of that name, which `hawser conflicts` leaves out.
- The simulator demands a lasting record only after a save in place, and so would not have found the losses above.
- Never run: 100,000 new seeds (2,000 were), the working month, LibreOffice and FreeCAD, `.hawser/unread` through Samba, and many records on a full disk.

## Bugs that it ends

- K1: `cp`, `rsync` or a save after a preview left a record that expired (`unread-work-ends-with-the-history`).
- K20: so did a stale editor that its node had forgotten, or that came through a link (the same script, and `forgetful-node-loses-unread-work`).
- K4: an edit that had followed a move was deleted by `rm` or `gzip` (`concurrent-work-is-deleted-unseen`).
- K145: a small conflict copy went with a file named like a lock file (the same script). It still goes, since the other site's program would never remove it, but its record keeps it.
- `rm *conflict*` took the wrong side of a log (the same script).
