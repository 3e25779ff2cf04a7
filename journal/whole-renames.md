# Renames that hold whole, and backups that are new files

## The problem

Sealing works operations out from before and after, and the rules judged each alone. `mv draft hull` was a delete and a move, of which one could hold without the other.
A save under another spelling was a move. A backup was a version of the last backup. A rename to a backup's name was a delete and a new file, with nothing to tie them.

## A move over a file

| Option | |
|---|---|
| One operation on two objects | Not built. A file's operation reads no other object, which is what lets files be replayed alone and side by side. Every such pair would have to be folded together, like directories |
| Derive it: show the deleted file while the move is skipped | Not built. Forgetting and reclaiming would have to know of it, and the history of the mover would have to be kept for ever |
| The mover's site undoes the delete | Not built. It may be away for weeks, and its view is tentative |
| `Replace` follows the delete and the move, and the primary answers a skipped one with `PutBack` | Chosen |

The primary logs `PutBack` in the command that commits the `Replace`. It names the delete's timestamp, so a repeat undoes no later delete. The file comes back with a `move-replace` record.
`rm hull; mv draft hull` in one draft counts too, since that is how Samba renames over a file.

Two things are left. Sites that meet without the primary lack `hull` until it has both entries. An empty directory that a skipped move replaced is not put back.

## Spelling

`Respell` changes the name if the file is still where its author saw it, and does nothing otherwise. The branch remembers its last eight spellings, and a move or delete that names one of them finds the file.
Only `Respell` fills that list, so old logs mean what they did. In either order the move's name holds. A rename that only changes case is still a move, with a record if it loses.

## Backups

`leave_backup` always makes a new file. A backup's history is now a row of files. No test had to change: `replaced-backup-becomes-new-file`, which was expected to, holds as it is.

A rename to a backup's name that no save follows stays a delete and a new file, or another site's edit would follow a slow editor's backup. `RenamedFrom` ties the two. The history follows it,
and the past takes the pair for one move. Guessing the tie from equal bytes would have worked for old logs too, but would read all that a folder has had deleted for each file's history.

## Change times in a large merge

[The walk](large-merges.md) stays, since nothing else shows what had been a copy once directories have parted. While one is under way, `stat` follows it down the one path that it is asked about,
and a command that changes a name does that name's part of the walk first. At other times it costs the test of one field.

**That was built in e7197a26, and undone.** `stat` followed every walk of every member, which is far more than linear in the members. With 1,500 merged folders (`many-merged-directories-stop-the-link`)
a save took over 105 s to arrive, against 45 s at 0ec16ca0 beside it, in one run each under load.

**The second cure marks the directories instead.** If the walks do not end with their command, each member gets one row, and `stat` reads one row for each directory above the file, whatever the number of members.
Beneath a merged directory, a thing counts if it has another name than it wants and a rival from another member. Beneath a parted one everything counts, since nothing cheap says what had been a copy,
and a walk stores that time. So the parting of large folders makes an incremental backup copy both again. The marks go when the last walk ends. The test is in `tools/sim/tests/all/scale.rs`, and it ends K51.

## Bugs that it ends

| Bug | By |
|---|---|
| `skipped-move-still-deletes-its-target` | `Replace` and `PutBack` |
| `save-under-other-spelling-undoes-move` | `Respell` |
| `rescued-backup-gets-next-backups-bytes` | A backup is a new file |
| `restore-by-misses-file-renamed-to-old`, `log-calls-renamed-or-edited-file-deleted` | `RenamedFrom`. The log also tells a delete that was undone from one that held |
| `log-says-kept-file-was-deleted` | A delete whose entry keeps the holder of the name is of a copy, and is told by the copy's name |
| `restore-leaves-out-young-links-and-empty-files`, `restore-leaves-out-young-backup` | Whatever is deleted leaves its last save under its own name. That costs two operations for each empty file or backup that is deleted young |
| `overwrite-in-place-erases-colleagues-new-save` | Another user's save seals a lingering one, or else sends it to the history |
| `simulated-rename-onto-fresh-backup-makes-new-file` | Sealing ahead of a rename made its target another file. That was ruled out for only one of the two reasons to seal |
| `conflict-copy-breaks-bare-repository` (K49) | Git's form of the name beneath any `refs` |
| `sharp-s-overwrites-a-file-of-format-55` (K22) | Names that are one only by the old folding do not find each other, and the second is refused |

## Two that no system could avoid

A tester has [checked both arguments](verdicts.md#whole-renames). They have yet to move from the known issues to the limits.

**Renumbering within 2 s of writing (K40).** `write s0; mv s1 s2; mv s0 s1` renumbers drawings. `write tmp; mv hull hull.2; mv tmp hull` saves one and keeps a backup. The calls, their order and their timing are the same,
and names prove nothing, since a program may call its backup anything. Another site's edit of `s1` belongs at `s2` in the first and at the old name in the second. Any rule that sees only the calls is wrong for one.
A shorter window makes slow saves the wrong case instead. What can be had is that no edit is lost or silent: it is kept as a copy, or with a `change-replace` record.

**A program dies between renaming to its backup and saving.** Until its next call, that is exactly a user's `mv hull hull.old`, and the next call never comes. The site cannot wait for ever, since a confirmed rename must travel.
It cannot put the document back, since that would undo a user's confirmed rename. So the document has the backup's name, and another site's concurrent save must go somewhere beside it. Both are kept, and the conflict is listed.
