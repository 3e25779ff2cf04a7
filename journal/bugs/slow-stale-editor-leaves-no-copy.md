# A stale editor that is slow between its renames leaves the unseen version only in its backup
Status: fixed

**How it showed.** An independent review of [slow-program-sends-edit-to-backup](slow-program-sends-edit-to-backup.md): the other site's version had already arrived, and the editor
took 5 s between its renames. That version was in `hull.bak` with no record, and the next save deleted it. The history still has it.
**Cause.** A basis is checked when a name is filled. By then the first rename has been sealed, and the site no longer knows which file had the name.
**Fix.** The table of editors also notes which version a process has deleted or renamed from a name, and the call that refills the name carries that (`Basis::removed`).
If the delete has been sealed, and the process had not seen that version, it comes back as a conflict copy (`keep_removed_version`, `tree/src/local/stale.rs`). This also mends
[the same save by delete and create](slow-stale-delete-and-create-leaves-no-copy.md). It does not come back if a full disk has given up its bytes and [no backup has them](slow-editor-outlasts-the-retention.md), or its directory has been opened up since.
This has since been replaced by [one rule](slow-editor-of-reclaimed-version-leaves-no-copy.md).
**Test.** `tests/defects/saves/slow-stale-editor-leaves-no-copy.sh` failed before, and passes. The simulator's users now pass on what they removed, as a node does.
**Cost.** A process that deletes a version which it has not read, and at any later time makes a file of that name, brings it back as a copy. The data format and the version of records were raised.
**Review.** Simulator seed 8200000519 found that replacing a version which was still a draft brought back another side of a conflict, which had been deleted earlier. Nothing comes back now if the
process had read what it removed, or that removal is not sealed (`a-replaced-draft-revives-no-deleted-copy.ron`).
**Second review.** Run, with 8 s between the steps: a backup in a subdirectory, a backup that is deleted first, a rewrite under the name, a directory that is renamed meanwhile, and a first try that is deleted.
All kept the unseen version. If the file goes to another directory under its own name, that is a move: no copy is made, and once the program deletes it there, only the history has it:
see [stale-editor-moves-unseen-version-away](stale-editor-moves-unseen-version-away.md).
