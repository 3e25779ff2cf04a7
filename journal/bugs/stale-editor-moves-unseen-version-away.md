# A slow stale editor left no copy if it kept its backup in another directory, under the file's own name
Status: fixed

**How it showed.** In the second review of [slow-stale-editor-leaves-no-copy](slow-stale-editor-leaves-no-copy.md). An editor moved a version that it had not seen to another directory,
filled the name 8 s later, and deleted the moved file. Only the history had that version.
**Cause.** The first step was sealed as a move, and only what had been deleted was brought back.
**Fix.** That of [slow-editor-of-reclaimed-version-leaves-no-copy](slow-editor-of-reclaimed-version-leaves-no-copy.md): the copy no longer depends on where the version went.
**Test.** `tests/defects/saves/stale-editor-moves-unseen-version-away.sh` failed before, and passes.
**Cost.** See there.
**Review.** Run: see [slow-editor-of-reclaimed-version-leaves-no-copy](slow-editor-of-reclaimed-version-leaves-no-copy.md).
