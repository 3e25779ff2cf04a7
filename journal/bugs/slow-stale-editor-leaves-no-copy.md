# A stale editor that is slow between its renames leaves the unseen version only in its backup
Status: open

**How it showed.** An independent review of [slow-program-sends-edit-to-backup](slow-program-sends-edit-to-backup.md): the other site's version had already arrived, and the editor
took 5 s between its renames. That version was in `hull.bak` with no record, and the next save deleted it. The history still has it.
**Cause.** A basis is checked when a name is filled. By then the first rename has been sealed, and the site no longer knows which file had the name.
**Fix.** None yet. `Call::Rename` could carry the basis for the name that it vacates, so that `make_backups` keeps an unseen version as a copy.
**Test.** `tests/defects/saves/slow-stale-editor-leaves-no-copy.sh`, which is expected to fail.
**Cost.** None.
