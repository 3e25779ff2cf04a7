# An edit that meets a slow save which broke off has no copy under its own name
Status: open

**How it showed.** In the audit's seed 1132, where the edit ended as a conflict copy of `NAME.previous`. In 1133 no save had been finished, and it ended as `NAME.previous` itself. Nothing was lost.
**Cause.** The edit follows the slow editor's rename. [Its copy](next-editor-replaces-edit-in-backup.md) is made only while the old name has a file, and a save that broke off has left none.
**Fix.** None has been tried. Where no save was finished, the calls are those of a plain rename, which an edit must follow.
**Test.** `tests/defects/audited/broken-slow-save-leaves-edit-under-backups-name.sh`, which is expected to fail. Its control, in which the save ends, passes.
**Cost.** None.
