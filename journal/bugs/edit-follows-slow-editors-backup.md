# Another site's edit follows a slow editor's backup, and is deleted with it
Status: fixed

**How it showed.** In the audit's seed 843, after [stale-editor-moves-unseen-version-away](stale-editor-moves-unseen-version-away.md) had been fixed. Nine versions were in no file at the end,
all of documents whose slow editors keep a backup in another directory or under an unusual name.
**Cause.** By the story: the editor had seen the version that it moved, so nothing is held, and the rename is sealed as a move. The other site's edit arrives later, and follows it.
**Fix.** What a process has seen follows its own rename, and counts under the new name for as long as that very file is there (now `Tie::Backup`, `fs/src/editors.rs`). So deleting a later version
there is [removing it unseen](slow-editor-of-reclaimed-version-leaves-no-copy.md). It becomes a copy of that user's file under a name that it had before (`tree/src/local/packages.rs`), or at the refill if that
is yet to come. A rename or a write over it keeps it as a copy where it is.
**Test.** `tests/defects/audited/edit-follows-slow-editors-backup.sh` failed before, and passes.
**Cost.** A program that rotates a log, and deletes the old one after another site has added to it, leaves a copy. The data format and the version of records were raised.
**A side effect, mended.** The note that a file had been followed passed for a reading of it, so a rename away and back counted as seeing another site's version again.
`editor-is-taken-to-have-read-new-version.sh` showed that in every run. Such a note no longer counts (`renamed` in `fs/src/editors.rs`).
**Review of that mending.** Run with a rename by way of two names, two exchanges, a rename over a name that the editor had read and back, and a colleague's patch between the renames: each left a copy.
A patch before them did not: [editor-that-renames-patched-version-loses-it](editor-that-renames-patched-version-loses-it.md).
