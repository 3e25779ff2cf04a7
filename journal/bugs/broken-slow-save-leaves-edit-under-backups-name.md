# An edit that met a slow save which broke off had no copy under its own name
Status: fixed

**How it showed.** In the audit's seed 1132, where the edit ended as a conflict copy of `NAME.previous`. Nothing was lost.
**Cause.** The edit follows the slow editor's rename. [Its copy](next-editor-replaces-edit-in-backup.md) was made only while the old name had a file, and a later save that broke off had left none.
**Fix.** Once a program has put a new file in the old one's place, the rename is known to have been half of a save. The copy is then made whatever has that name now (`due_copies`, `tree/src/local/astray.rs`).
**What cannot be changed.** In seed 1133 no save had been finished, and the edit ended as `NAME.previous` itself. The site had then had only the calls of a plain rename, which [an edit must follow](../../docs/conflicts.md#not-conflicts) without a copy.
It gets its copy if that program does put a file there, or if the old name is in use when the edit is replaced or deleted unread.
**Test.** `tests/defects/audited/broken-slow-save-leaves-edit-under-backups-name.sh` failed before, and passes.
**Cost.** If the document has been deleted or renamed since that save, a concurrent edit now has a copy under the old name too.
**Review.** By a tester, of the fix as it then was: Ran its test and six variants (name deleted, renamed, a directory, a link, folder removed, backup made private). Each gave one copy with the right mode, which stayed deleted. It held.
