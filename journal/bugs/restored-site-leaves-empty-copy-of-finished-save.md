# A restored site leaves an empty copy of a save that was finished
Status: fixed

**Found by** the checker's short seed 1, in three runs of six. The check was then loosened to let it pass, and is now as strict as before.
**How it showed.** A backup caught `command > plan.dwg` just after the shell's close, with the file emptied. The save was finished. After the restore every site had an empty `plan (conflict from …).dwg`.
**Cause.** To the restored site that is a crash, which leaves an empty copy, since the emptying may have been meant. The copy is in a draft in doubt, and goes with that if other sites are heard in time.
But a primary that is cut off logs the draft, and so does any call on the file. Repeats are taken back later, but the copy is a new object with no original, so nothing took it back. A copy with half a file stayed likewise.
**Fix.** The site notes each copy that it sets aside from a draft in doubt (`tree/src/local/halves.rs`). It deletes one that nobody has touched, once the life that made the draft has signed that its files were closed.
That word waits for the oldest open file, such as a log, and may never come. So an empty copy also goes when a later save of its own file by that life comes back.
A node that is only silent after a cold start gets its empty copy at once, since later nothing says that the draft was in doubt.

| Option | Why not |
|---|---|
| No empty copy after a cold start | A real crash would undo `: > file` without a trace |
| Keep the copy in a draft of its own | A primary that is cut off still logs it |
| Give the copy its file as an original | A repeat follows its original, so the half would come to the real name |

**Cost.** One row, at level 6. Below that the copy stays. Until the sites meet it shows, as after a crash.
**Left.** A backup that is made while the writer's node has already been silent for 10 s has no draft for the file, and its empty copy stays.
**Test.** `tests/defects/recovery/restored-site-leaves-empty-copy-of-finished-save.sh`.
