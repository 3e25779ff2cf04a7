# A slow stale editor leaves no copy if it keeps its backup in another directory, under the file's own name
Status: open

**How it showed.** In the second review of [slow-stale-editor-leaves-no-copy](slow-stale-editor-leaves-no-copy.md). An editor moved a version that it had not seen to another directory,
filled the name 8 s later, and deleted the moved file. Only the history had that version.
**Cause.** Probably as in [slow-editor-with-unknown-backup-leaves-no-copy](slow-editor-with-unknown-backup-leaves-no-copy.md): the first step is sealed as a move, and only what was deleted comes back as a copy.
**Fix.** None has been tried.
**Test.** `tests/defects/saves/stale-editor-moves-unseen-version-away.sh`, which is expected to fail. Its control calls the moved file `hull.bak`.
**Cost.** None.
